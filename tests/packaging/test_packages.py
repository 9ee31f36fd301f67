"""What `make package` leaves in dist/ does the main job away from the checkout."""

import os
import shutil
import sysconfig
from collections.abc import Iterator
from pathlib import Path

import numpy as np
import pytest

from tests.interfaces.languages import build_go, build_java
from tests.interfaces.support import ROOT, Cluster, run, running_cluster

BARE = {"PATH": "/usr/bin:/bin"}
DEBIAN_PYTHON = "/usr/bin/python3"
BUILD_TIMEOUT_S = 1800
MAIN_JOB = """
import sys, numpy as np, sheaf
assert sheaf.__file__.startswith(sys.argv[2])
version = sheaf.publish(sys.argv[1], {"t": np.eye(2, dtype=np.float32)})
result = sheaf.Client(sys.argv[1]).lookup({"t": [1]}, deadline_ms=10_000)
assert (result.version, result["t"].tolist()) == (version, [[0, 1]])
"""


@pytest.fixture(scope="module")
def usr(tmp_path_factory: pytest.TempPathFactory) -> Path:
    root = tmp_path_factory.mktemp("root")
    (deb,) = ROOT.glob("dist/*.deb")
    run("dpkg-deb", "--extract", deb, root)
    return root / "usr"


@pytest.fixture(scope="module")
def cluster(usr: Path) -> Iterator[Cluster]:
    with running_cluster(
        usr.parent / "cluster", "--shards", 2, "--routers", 1, program=usr / "bin/sheaf"
    ) as started:
        yield started


@pytest.mark.parametrize("program", ["sheaf", "sheaf-bench"])
def test_the_programs_need_only_glibc_and_openssl(usr: Path, program: str) -> None:
    lines = run("objdump", "--private-headers", usr / "bin" / program).splitlines()
    needed = {line.split()[1].partition(".so")[0] for line in lines if "NEEDED" in line}
    assert {name for name in needed if not name.startswith("ld-linux")} <= {
        "libc",
        "libm",
        "libssl",
        "libcrypto",
    }
    assert "libc" in needed


@pytest.mark.parametrize("role", ["shard", "router", "controller"])
def test_systemd_accepts_the_units(usr: Path, tmp_path: Path, role: str) -> None:
    template = (usr / "lib/systemd/system/sheaf@.service").read_text()
    (tmp_path / "sheaf@.service").write_text(template.replace("=/usr/bin/", f"={usr}/bin/"))
    # Without the option, a misspelt key is only a warning.
    run("systemd-analyze", "verify", "--recursive-errors=no", tmp_path / f"sheaf@{role}.service")
    assert "--config" in run(usr / "bin/sheaf", role, "--help")


def test_c_and_cpp_programs_build_against_the_deb(usr: Path, cluster: Cluster, tmp_path: Path) -> None:
    run(
        "cmake",
        "-S",
        usr / "share/doc/sheaf/examples",
        "-B",
        tmp_path,
        f"-DCMAKE_PREFIX_PATH={usr}",
        env=BARE,
    )
    run("cmake", "--build", tmp_path, env=BARE)
    assert run(tmp_path / "publish_and_read", cluster.folder, env=BARE).endswith("90: 2.5 3.5\n41: missing\n")
    assert run(tmp_path / "lookup", cluster.folder, "example", 7, 8, env=BARE).endswith(
        "7: 0.5 1.5\n8: missing\n"
    )


@pytest.mark.parametrize("library", ["sheaf", "sheaf-bundled"])
def test_pkg_config_finds_each_library(usr: Path, tmp_path: Path, library: str) -> None:
    (description,) = usr.glob(f"lib/**/pkgconfig/{library}.pc")
    flags = run("pkg-config", "--cflags", "--libs", description, env=BARE).split()
    run("cc", usr / "share/doc/sheaf/examples/c/lookup.c", *flags, "-o", tmp_path / "lookup", env=BARE)
    assert f"lib{library}.so" in run("objdump", "--private-headers", tmp_path / "lookup")


def test_java_and_go_programs_build_against_the_jar_and_the_deb(
    usr: Path, cluster: Cluster, tmp_path: Path
) -> None:
    (table := tmp_path / "version/halves").mkdir(parents=True)
    np.save(table / "vectors.npy", np.array([[0.5, 1.5]], np.float16))
    run(cluster.program, "publish", "--cluster", cluster.folder, table.parent)
    (jar,) = ROOT.glob("dist/*.jar")
    (found,) = usr.glob("lib/**/pkgconfig/sheaf.pc")
    examples, installed = (
        usr / "share/doc/sheaf/examples",
        os.environ | {"PKG_CONFIG_PATH": str(found.parent)},
    )
    java = build_java(examples / "java/Lookup.java", tmp_path, Path(shutil.copy(jar, tmp_path)))
    go = build_go(examples / "go/lookup.go", tmp_path, usr / "share/sheaf/go", installed)
    for example, environment in ((java, BARE), (go, BARE | {"LD_LIBRARY_PATH": str(found.parents[1])})):
        told = run(*example, cluster.folder, "halves", 0, 8, env=environment, cwd=tmp_path)
        assert told.endswith("0: 0.5 1.5\n8: missing\n")


@pytest.mark.parametrize("source", ["wheel", "git"])
def test_pip_installs_a_working_package(cluster: Cluster, tmp_path: Path, source: str) -> None:
    (wheel,) = ROOT.glob("dist/*.whl")
    pip = [DEBIAN_PYTHON, "-m", "pip", "install", "--no-index", "--no-deps", "--no-build-isolation"]
    requirement = wheel if source == "wheel" else f"git+{ROOT.as_uri()}"
    # The wheel has shown that an optimised build works, and a second one would take minutes.
    quick = {"SKBUILD_CMAKE_BUILD_TYPE": "None", "CXXFLAGS": "-O0"}
    # These stand in for the packages that pip would fetch for the build. Debian's older NumPy is there too.
    tools = {"PYTHONPATH": sysconfig.get_path("platlib")}
    run(*pip, "--target", tmp_path, requirement, env=BARE | quick | tools, timeout=BUILD_TIMEOUT_S)
    assert (tmp_path / "sheaf/third-party/nanobind.txt").exists()
    assert (tmp_path / "sheaf/py.typed").exists()
    for numpy_from in ("", os.pathsep + tools["PYTHONPATH"]):  # Debian's NumPy 1, then NumPy 2
        environment = BARE | {"PYTHONPATH": f"{tmp_path}{numpy_from}"}
        run(DEBIAN_PYTHON, "-c", MAIN_JOB, cluster.folder, tmp_path, env=environment, cwd=tmp_path)


def test_the_wheel_works_on_a_later_python(cluster: Cluster, tmp_path: Path) -> None:
    prefix = run(ROOT / "scripts/python-env.sh", ROOT / "python/later-python.yml", timeout=BUILD_TIMEOUT_S)
    python = Path(prefix.strip(), "bin/python")
    run(
        python,
        "-m",
        "pip",
        "install",
        "--no-index",
        "--no-deps",
        "--target",
        tmp_path,
        *ROOT.glob("dist/*.whl"),
        env=BARE,
    )
    environment = BARE | {"PYTHONPATH": str(tmp_path)}
    run(python, "-c", MAIN_JOB, cluster.folder, tmp_path, env=environment, cwd=tmp_path)
    run(
        python,
        ROOT / "tests/interfaces/daemon_threads.py",
        cluster.folder,
        "t",
        env=environment,
        cwd=tmp_path,
    )
