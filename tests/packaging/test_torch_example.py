"""examples/torch runs from the packages: the wheel exports a ranker, and a C++ program scores with it."""

import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import pytest

from tests.interfaces.support import PATIENCE_S, ROOT, Cluster, run
from tests.packaging.test_packages import BARE, BUILD_TIMEOUT_S, cluster, usr

__all__ = ["cluster", "usr"]


def test_a_cpp_ranker_scores_as_its_trainer_through_a_cut_over(
    usr: Path, cluster: Cluster, tmp_path: Path
) -> None:
    example, packages = usr / "share/doc/sheaf/examples/torch", tmp_path / "packages"
    run(
        sys.executable,
        "-m",
        "pip",
        "install",
        "--no-index",
        "--no-deps",
        "--target",
        packages,
        *ROOT.glob("dist/*.whl"),
        env=BARE,
    )
    run("cmake", "-S", example, "-B", tmp_path, f"-DCMAKE_PREFIX_PATH={usr};{sys.prefix}", env=BARE)

    def train() -> str:
        environment = BARE | {"PYTHONPATH": str(packages)}
        return run(
            sys.executable,
            example / "train.py",
            cluster.folder,
            tmp_path,
            env=environment,
            timeout=BUILD_TIMEOUT_S,
        )

    with ThreadPoolExecutor() as pool:
        training = pool.submit(train)
        run("cmake", "--build", tmp_path, env=BARE, timeout=BUILD_TIMEOUT_S)
    assert "libpython" not in run("ldd", tmp_path / "score", env=BARE)

    with ExitStack() as running:
        rankers = []
        for model in ("ranker.pt", "ranker.pt2"):
            command = ["timeout", str(2 * PATIENCE_S), "./score", model]
            environment = BARE | {"SHEAF_CLUSTER": str(cluster.folder / "client.toml")}
            ranker = subprocess.Popen(
                command, cwd=tmp_path, env=environment, stdout=subprocess.PIPE, text=True
            )
            rankers.append(running.enter_context(ranker))
            running.callback(ranker.terminate)
        for publish in (training.result, train):
            _, version, *scores = publish().split()
            for ranker in rankers:
                assert ranker.stdout
                _, served_version, *served = ranker.stdout.readline().split()
                assert served_version == version
                assert [*map(float, served)] == pytest.approx([*map(float, scores)], abs=1e-3)
        assert [ranker.wait() for ranker in rankers] == [0, 0]
