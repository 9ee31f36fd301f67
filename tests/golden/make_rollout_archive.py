"""How rollout*.tar.xz were made: with SHEAF_PROGRAMS naming a build of RELEASE,

python -m tests.golden.make_rollout_archive RELEASE
"""

import json
import subprocess
import sys
import tempfile
from pathlib import Path

from tests.checker.service import eventually
from tests.golden import rollout_contents as contents
from tests.golden.make_archive import pack
from tests.scenarios.support import Cluster


def fill(cluster: Cluster, scratch: Path) -> None:
    cluster.up("--shards", 2, "--routers", 1, "--router-threads", 1, "--insecure")
    for version, step in contents.PUBLISHES.items():
        reply = cluster.ask("publish", *step.options, step.write(scratch / f"v{version}"))
        assert reply.json()["version"] == version
        if version == contents.PINNED:
            cluster.ask("pin", "--version", version).json()
        if version == 5:
            assert cluster.ask("rollback", *contents.ROLLBACK).json()["version"] == 6
    cluster.ask("drop-model", "--force", "gone").json()
    assert eventually(lambda: cluster.status()["retained"] == list(contents.RETAINED)), cluster.status()
    for version, (model, tables, _) in contents.RETAINED.items():
        cluster.assert_serves(version, tables, "--model", model, "--version", version)

    draft = ("--key", contents.OPEN_DRAFT_KEY)
    cluster.ask("draft begin", *draft, "--parts", 2, "--delta", "--base", 4, "user").json()
    cluster.ask("draft write", *draft, "--part", 0, contents.OPEN_PART.write(scratch / "part")).json()
    cluster.await_health()


def save_etcd(cluster: Cluster, scratch: Path) -> None:
    cluster.manage("stop", *cluster.names("controller", "shard", "router")).json()
    endpoint = cluster.processes()["etcd-0"]["address"]
    get = ["etcdctl", "--endpoints", endpoint, "--write-out", "json", "get", "--prefix", "/sheaf/"]
    entries = json.loads(subprocess.check_output(get))["kvs"]
    kept = {entry["key"]: entry.get("value", "") for entry in entries if "lease" not in entry}
    (scratch / contents.ETCD_KEYS).write_text(json.dumps(kept))


def main() -> None:
    with tempfile.TemporaryDirectory() as folder:
        scratch = Path(folder)
        cluster = Cluster(scratch)
        try:
            fill(cluster, scratch)
            save_etcd(cluster, scratch)
            pack(cluster, scratch, contents.ARCHIVES[sys.argv[1]], contents.ETCD_KEYS)
        finally:
            cluster.remove()


if __name__ == "__main__":
    main()
