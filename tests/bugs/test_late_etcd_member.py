"""The packets of etcd's leader are late, in a network of its own."""

import json
import re
import subprocess
import sys
import time
from pathlib import Path
from typing import Any

import numpy as np
import pytest

import sheaf
from tests.bugs.support import StillBrokenError, must_hold
from tests.checker.service import PROGRAMS
from tests.interfaces.support import ENVIRONMENT, running_cluster

FAULTS = PROGRAMS / "sheaf-faults"
DELAY_MS = 700  # At 450 a publish passes, though only just.


def last_term_won(member: dict[str, Any]) -> int:
    terms = re.findall(r"became leader at term (\d+)", Path(member["log"]).read_text())
    return max(map(int, terms), default=0)


def error_of_publish(folder: Path) -> str:
    tables = {"t": np.zeros((10, 4), np.uint8)}
    with running_cluster(folder / "cluster", "--shards", 1, "--routers", 0) as cluster:
        sheaf.publish(cluster, tables)
        leader = max(cluster.processes("etcd"), key=last_term_won)
        pipe = subprocess.PIPE
        with subprocess.Popen([FAULTS, "serve"], stdin=pipe, stdout=pipe, text=True) as faults:
            assert faults.stdout
            print(f"delay late {leader['pid']} any {DELAY_MS}", file=faults.stdin, flush=True)
            assert faults.stdout.readline() == "ok\n"
            time.sleep(10)
            try:
                sheaf.publish(cluster, tables)
            except sheaf.SheafError as error:
                return repr(error)
            return ""


@pytest.mark.xfail(strict=False, raises=StillBrokenError, reason="calls to etcd give up too soon")
def test_one_late_member_does_not_stop_publishing(tmp_path: Path) -> None:
    if subprocess.run([FAULTS, "enter", FAULTS, "serve"], input=b"", check=False).returncode != 0:
        pytest.skip("NEEDS ROOT for network faults")
    program = [sys.executable, "-m", "tests.bugs.test_late_etcd_member", str(tmp_path)]
    error = json.loads(subprocess.check_output([FAULTS, "enter", *program], env=ENVIRONMENT))
    must_hold(not error, error)


if __name__ == "__main__":
    print(json.dumps(error_of_publish(Path(sys.argv[1]))))
