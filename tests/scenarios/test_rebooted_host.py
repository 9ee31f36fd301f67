"""A host that runs a replica and a spare in containers is still one machine after a reboot."""

import re
import shutil
import subprocess
import sys
import time
from pathlib import Path
from uuid import UUID, uuid4

from tests.checker.service import PROGRAMS, eventually
from tests.scenarios.namespaces import run_in_namespaces, set_up_namespaces
from tests.scenarios.support import Cluster, new_rows

# A node believes only a boot ID that is on procfs, so the container's domain name stands in for it.
CONTAINER = (
    'hostname "$0" && domainname "$1" && shift && '
    'mount --bind /proc/sys/kernel/domainname /proc/sys/kernel/random/boot_id && exec "$@"'
)


def reboot_beside_a_dead_replica(scratch: Path) -> None:
    set_up_namespaces()
    cluster = Cluster(scratch)

    def start(name: str, boot_id: UUID) -> None:
        config = cluster.config(name)
        config.write_text(re.sub(r"(?m)^(shard|replica|machine) = .*\n", "", config.read_text()))
        container = ["unshare", "--uts", "--mount", "sh", "-c", CONTAINER, name, str(boot_id)]
        subprocess.run([*container, *start_command, name], check=True)

    def seated() -> set[str]:
        return {node["name"] for node in cluster.status()["nodes"] if node["shard"] is not None}

    start_command = [str(PROGRAMS / "sheaf"), "cluster", "start", "--dir", str(scratch / "cluster")]
    cluster.up("--shards", 1, "--routers", 0, "--spares", 1)
    replica, other, dead, spare = cluster.names("shard")
    everything = [replica, other, dead, spare, *cluster.control_plane()]
    cluster.kill(*everything)
    for name in everything:
        shutil.rmtree(cluster.data(name), ignore_errors=True)
    for name in cluster.names("controller"):
        cluster.config(name).write_text(f"{cluster.config(name).read_text()}replace_after_s = 15\n")
    subprocess.run([*start_command, *cluster.control_plane()], check=True)

    host = uuid4()
    start(replica, host)
    start(other, uuid4())
    start(dead, uuid4())
    assert eventually(lambda: seated() == {replica, other, dead})
    start(spare, host)  # The first publish waits for every seed.
    cluster.publish({"t": new_rows(range(20_000), 4)})
    cluster.kill(dead)
    time.sleep(22)  # The dead node's seat is now free for the taking.
    assert seated() == {replica, other, dead}

    cluster.kill(replica, spare)
    rebooted = uuid4()
    start(spare, rebooted)
    time.sleep(3)
    start(replica, rebooted)
    start(dead, uuid4())
    end = time.monotonic() + 25
    while {replica, spare} <= seated() and time.monotonic() < end:
        time.sleep(0.3)
    assert not {replica, spare} <= seated(), "two replicas on one host"
    cluster.remove()


def test_a_reboot_does_not_leave_two_replicas_on_one_host(tmp_path: Path) -> None:
    run_in_namespaces("tests.scenarios.test_rebooted_host", tmp_path)


if __name__ == "__main__":
    reboot_beside_a_dead_replica(Path(sys.argv[1]))
