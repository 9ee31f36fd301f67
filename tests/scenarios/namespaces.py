"""For scenarios that change the machine's settings."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

UNSHARE = (
    "unshare",
    "--map-root-user",
    "--net",
    "--mount",
    "--pid",
    "--fork",
    "--kill-child",
    "--mount-proc",
)


def run_in_namespaces(module: str, *arguments: str | Path) -> None:
    if subprocess.run([*UNSHARE, "true"], check=False).returncode != 0:
        pytest.skip("NEEDS ROOT, or a machine that lets users make namespaces")
    subprocess.run([*UNSHARE, sys.executable, "-m", module, *arguments], check=True)


def set_up_namespaces() -> None:
    """The module's first step. Fails anywhere else."""
    assert os.getpid() == 1
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
