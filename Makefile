# Each target first installs the Debian packages that it lacks. CONTRIBUTING.md describes them all.
JOBS ?= $(shell nproc)
# Most tests wait on processes and sockets, and a few start whole clusters.
TEST_JOBS ?= $(shell echo $$(( $(JOBS) > 8 ? 8 : $(JOBS) )))
FUZZ_SECONDS ?= 5

# Runs the rest of the line in the environment of environment.yml.
IN_ENV = scripts/in-env.sh
INSTALL = scripts/install-packages.sh

WITH_PYTHON = -DSHEAF_PYTHON=ON -DPython_EXECUTABLE="$$(scripts/python-env.sh)/bin/python"

# $(call build,PRESET,TARGETS[,OPTIONS]) and $(call ctest,PRESET)
build = cmake --preset $(1) --log-level=WARNING $(3) && cmake --build --preset $(1) -j$(JOBS) --target $(2)
ctest = ctest --test-dir build/$(1) -j$(TEST_JOBS) --output-on-failure --no-tests=error

.PHONY: build demo env test test-cpp test-python test-asan test-tsan test-package fuzz package lint format clean
.NOTPARALLEL:

build:
	@$(INSTALL) build
	$(call build,release,sheaf sheaf-bench)

demo: build
	scripts/demo.sh

env:
	@scripts/python-env.sh

test: test-cpp
	@if command -v micromamba >/dev/null; then $(MAKE) --no-print-directory test-python; \
	else echo "SKIPPED the Python, gRPC, browser and manual tests: they need micromamba on PATH."; fi

test-cpp:
	@$(INSTALL) build test
	$(call build,release,all)
	$(call ctest,release)

test-python: env
	@$(INSTALL) build test
	$(call build,release,all,$(WITH_PYTHON))
	$(IN_ENV) pytest

test-asan test-tsan: test-%:
	@$(INSTALL) build test lint
	$(call build,$*,all)
	$(call ctest,$*)

fuzz:
	@$(INSTALL) build lint
	$(call build,asan,all)
	scripts/fuzz.sh build/asan $(FUZZ_SECONDS) $(JOBS)

lint: env
	@$(INSTALL) build lint
	$(call build,lint,generated_sources,$(WITH_PYTHON))
	$(IN_ENV) scripts/lint.sh $(JOBS)

format: env
	@$(INSTALL) lint
	git ls-files '*.c' '*.cc' '*.h' | xargs clang-format-19 -i
	$(IN_ENV) ruff format

clean:
	rm -rf build dist
