# Each target first installs the Debian packages that it lacks. CONTRIBUTING.md describes them all.
JOBS ?= $(shell nproc)
TEST_JOBS ?= $(JOBS)
FUZZ_SECONDS ?= 5
DNS_CACHE_SECONDS ?= 3
BASE ?= HEAD

# Runs the rest of the line in the environment of environment.yml.
IN_ENV = scripts/in-env.sh
INSTALL = scripts/install-packages.sh

# -U forgets what CMake found in an earlier environment.
WITH_PYTHON = -U '*Python*' -U 'nanobind*' -U 'NB_*' -DSHEAF_PYTHON=ON \
              -DPython_EXECUTABLE="$$(scripts/python-env.sh)/bin/python"

# $(call build,PRESET,TARGETS[,OPTIONS]) and $(call ctest,PRESET)
build = cmake --preset $(1) --log-level=WARNING $(3) && cmake --build --preset $(1) -j$(JOBS) --target $(2)
ctest = $(IN_ENV) scripts/ctest.sh build/$(1) -j$(TEST_JOBS)

.PHONY: build check check-hosts check-planted check-upgrade demo env python package lint format fuzz perf time-interfaces clean
.PHONY: tools libraries build-asan build-tsan test test-cpp test-simulations test-python test-asan test-tsan test-package
.PHONY: test-known-issues image image-tree test-kubernetes
.NOTPARALLEL:

build:
	@$(INSTALL) build
	$(call build,release,sheaf sheaf-bench)

demo: build
	scripts/demo.sh

env:
	@scripts/python-env.sh

tools: env
	@$(INSTALL) build test lint python java package image

test: test-cpp test-simulations test-python test-known-issues

test-cpp: python
	@$(INSTALL) test
	$(call ctest,release) --label-exclude release_only

test-simulations: python
	$(call ctest,release) --label-regex release_only

python: env
	@$(INSTALL) build java
	$(call build,release,all,$(WITH_PYTHON) -DSHEAF_JAVA=ON)

test-python: python
	@$(INSTALL) test
	$(IN_ENV) pytest --numprocesses $(TEST_JOBS) --dist loadgroup --no-loadscope-reorder -m 'not xfail'

test-known-issues: python
	@$(INSTALL) test
	$(call ctest,release) --tests-regex KnownGap
	$(IN_ENV) pytest --numprocesses $(TEST_JOBS) --dist loadgroup -m xfail -rx

perf: build
	@$(INSTALL) test
	commit=$$(git rev-parse --short --verify '$(BASE)^{commit}') && scripts/build-commit.sh $$commit sheaf sheaf-bench && \
	    bench/perf.py build/$$commit/build/release build/release $(PERF_FLAGS)

time-interfaces: python
	PYTHONPATH=build/release/python $(IN_ENV) python -m tests.timing.compare_interfaces
	PYTHONPATH=build/release/python $(IN_ENV) python -m tests.timing.compare_publishing

build-asan build-tsan: build-%:
	@$(INSTALL) build lint
	$(call build,$*,all)

test-asan test-tsan: test-%: env build-%
	@$(INSTALL) test
	scripts/sanitized.sh build/$*/reports $(call ctest,$*) --label-exclude release_only

check: env
	@$(INSTALL) build test
	$(call build,release,sheaf sheaf-faults sheaf-checker-reader)
	rm -rf build/check
	$(IN_ENV) python -m tests.checker run build/check/operations --shards 10 --operations 3
	$(IN_ENV) python -m tests.checker run build/check/split --split --duration-s 600 --disasters 1
	$(IN_ENV) python -m tests.checker run build/check/lanes --whole-lanes --shards 4 --rollouts --duration-s 600 --disasters 1
	$(IN_ENV) python -m tests.checker run build/check/rollouts --rollouts --erasures --sick --duration-s 600 --publish-pause-s 0.5
	$(IN_ENV) python -m tests.checker run build/check/online --online --erasures --publishers 8 --duration-s 600 --publish-pause-s 0.5
	$(IN_ENV) python -m tests.checker run build/check/drills --shards 10 --drills
	$(IN_ENV) python -m tests.checker run build/check/faults --shards 10 --duration-s 3600 --faults 2000 --publishes 200 \
	    --disasters 5

check-hosts: env
	@$(INSTALL) build test
	$(call build,release,sheaf sheaf-faults sheaf-checker-reader)
	rm -rf build/check-hosts
	$(IN_ENV) python -m tests.hosts build/check-hosts

check-planted: env
	@$(INSTALL) build test lint
	$(IN_ENV) python -m tests.checker.plant --jobs $(JOBS)

check-upgrade: python
	@$(INSTALL) test
	rm -rf build/check-upgrade
	$(IN_ENV) python -m tests.upgrade build/check-upgrade --at-once 4
	scripts/build-commit.sh cb1553f8 sheaf
	PYTHONPATH=build/release/python $(IN_ENV) python -m tests.upgrade.spoilt build/check-upgrade/spoilt

fuzz: build-asan
	scripts/fuzz.sh build/asan $(FUZZ_SECONDS) $(JOBS)

libraries:
	@$(INSTALL) build java
	$(call build,release,sheaf_shared sheaf_bundled sheaf_torch sheaf_jar,-DSHEAF_JAVA=ON)

package: env build libraries
	@$(INSTALL) python package
	rm -f dist/*.deb dist/*.jar dist/*.whl
	cd build/release && cpack
	mkdir -p dist && mv build/release/*.deb dist/ && cp $$(realpath build/release/java/sheaf.jar) dist/
	later=$$(scripts/python-env.sh python/later-python.yml) && \
	CMAKE_BUILD_PARALLEL_LEVEL=$(JOBS) $(IN_ENV) pip wheel --no-index --no-deps --no-build-isolation --wheel-dir dist \
	    -Cwheel.py-api=cp311 -Ccmake.define.SHEAF_LATER_PYTHON="$$later" .

test-package: package
	$(IN_ENV) pytest --numprocesses 2 --dist loadfile tests/packaging

image-tree: build
	@$(INSTALL) image
	rm -rf build/image
	deploy/image/tree.sh build/release build/image

image: image-tree
	mkdir -p dist && rm -f dist/*.oci.tar
	version=$$(build/release/sheaf --version | cut -d ' ' -f 2) && \
	    deploy/image/pack.sh build/image localhost/sheaf:$$version dist/sheaf-$$version.oci.tar sheaf

test-kubernetes: python image
	@$(INSTALL) test
	rm -rf build/kubernetes
	$(IN_ENV) tests/kubernetes/with-tools.sh tests/kubernetes/run.sh build/kubernetes build/image $(DNS_CACHE_SECONDS)

lint: env
	@$(INSTALL) build lint java
	$(call build,lint,generated_sources,$(WITH_PYTHON) -DSHEAF_JAVA=ON)
	$(IN_ENV) scripts/lint.sh $(JOBS)

format: env
	@$(INSTALL) lint
	git ls-files '*.c' '*.cc' '*.h' '*.java' | xargs clang-format-19 -i
	git ls-files '*.go' | xargs scripts/with-go.sh gofmt -w
	$(IN_ENV) ruff format

clean:
	rm -rf build dist
