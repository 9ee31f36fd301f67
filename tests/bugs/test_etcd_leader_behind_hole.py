"""etcd's leader sends its heartbeats, and none of its large packets arrive."""

import re
import subprocess
import sys
from pathlib import Path

import pytest

from tests.bugs.support import StillBrokenError, must_hold
from tests.scenarios.namespaces import run_in_namespaces, set_up_namespaces
from tests.scenarios.support import Cluster, new_rows


def main(scratch: Path) -> None:
    set_up_namespaces()
    cluster = Cluster(scratch)
    cluster.up("--shards", 1, "--routers", 0)
    cluster.publish({"t": new_rows(range(10))})
    logs = [Path(cluster.processes()[name]["log"]).read_text() for name in cluster.names("etcd")]
    leader = max(
        logs, key=lambda log: [int(term) for term in re.findall(r"became leader at term (\d+)", log)][-1:]
    )
    [port] = set(re.findall(r'"listen-peer-urls":\["\w+://[\d.]+:(\d+)', leader))
    rule = f"tcp sport {port} meta length > 1400 drop"
    table = f"table ip hole {{\nchain in {{\ntype filter hook input priority 0\n{rule}\n}}\n}}\n"
    subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)
    tables = {f"table_{i}": new_rows(range(10)) for i in range(50)}
    (scratch / "outcome").write_text(cluster.ask("publish", cluster.folder(tables)).code)
    cluster.remove()


@pytest.mark.xfail(strict=False, raises=StillBrokenError, reason="etcd keeps a leader that cannot replicate")
def test_publishing_goes_on(tmp_path: Path) -> None:
    run_in_namespaces("tests.bugs.test_etcd_leader_behind_hole", tmp_path)
    outcome = (tmp_path / "outcome").read_text()
    must_hold(outcome == "ok", outcome)


if __name__ == "__main__":
    main(Path(sys.argv[1]))
