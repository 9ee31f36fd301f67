"""Cuts links between a local cluster's processes, in a network of their own."""

import contextlib
import itertools
import subprocess
import sys
from collections.abc import Iterable, Iterator

import pytest

from tests.checker.service import PROGRAMS
from tests.interfaces.support import ENVIRONMENT

FAULTS = PROGRAMS / "sheaf-faults"


def output_in_own_network(module: str, *arguments: object) -> bytes:
    if subprocess.run([FAULTS, "enter", FAULTS, "serve"], input=b"", check=False).returncode != 0:
        pytest.skip("NEEDS ROOT for network faults")
    program = [sys.executable, "-m", module, *map(str, arguments)]
    return subprocess.check_output([FAULTS, "enter", *program], env=ENVIRONMENT)


@contextlib.contextmanager
def obeying(lines: Iterable[str]) -> Iterator[None]:
    pipe = subprocess.PIPE
    with subprocess.Popen([FAULTS, "serve"], stdin=pipe, stdout=pipe, text=True) as faults:
        assert faults.stdout
        for line in lines:
            print(line, file=faults.stdin, flush=True)
            assert faults.stdout.readline() == "ok\n"
        yield


def cut(pids: set[int], others: set[int], both_ways: bool = False) -> contextlib.AbstractContextManager[None]:
    pairs = [*itertools.product(pids, others), *itertools.product(others if both_ways else (), pids)]
    return obeying(f"drop cut {sender} {receiver}" for sender, receiver in pairs)
