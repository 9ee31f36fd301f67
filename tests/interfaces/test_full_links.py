"""Lookups beside an upload that fills the nodes' links, in a network of its own."""

import contextlib
import sys
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import numpy as np
import pytest

import sheaf
from tests.interfaces.support import ENVIRONMENT, run, running_cluster
from tests.scenarios.namespaces import run_in_namespaces, set_up_namespaces

PARTS = 8
IDS = np.arange(200_000)
ROWS = np.ones((len(IDS), 256), "uint8")


def limit_links(ports: list[str]) -> None:
    """Each port takes in 100 Mbit/s, behind 64 ms of buffer."""
    rules = ["qdisc replace dev lo root handle 1: htb"]
    for number, port in enumerate(ports, 1):
        rules += [
            f"class add dev lo parent 1: classid 1:{number} htb rate 100mbit",
            f"qdisc add dev lo parent 1:{number} bfifo limit 800000",
            f"filter add dev lo parent 1: protocol ip u32 match ip dport {port} 0xffff flowid 1:{number}",
        ]
    run("ip", "link", "set", "lo", "mtu", 9000)
    for rule in rules:
        run("tc", *rule.split())


def write_part(draft: sheaf.Draft, number: int) -> None:
    with draft.part(number) as part:
        part.write("t", IDS[number::PARTS], ROWS[number::PARTS])


def look_up_during_an_upload(folder: Path) -> None:
    set_up_namespaces()
    with running_cluster(folder / "cluster", "--shards", 1, "--routers", 0) as cluster:
        sheaf.publish(cluster, {"t": (IDS, ROWS)})
        limit_links([node["address"].split(":")[1] for node in cluster.processes("shard")])
        draft = sheaf.Draft(cluster, {"t": sheaf.Patch()}, parts=PARTS)
        asked = answered = 0
        with sheaf.Client(cluster, cache_bytes=0) as client, ThreadPoolExecutor(PARTS) as pool:
            uploads = [pool.submit(write_part, draft, number) for number in range(PARTS)]
            while wait(uploads, timeout=0.02).not_done:
                asked += 1
                with contextlib.suppress(sheaf.SheafError):
                    client.lookup({"t": IDS[:400]}, deadline_ms=50)
                    answered += 1
    assert answered > 0.9 * asked, f"{answered} of {asked} lookups were on time"


# Not strict, since the outcome depends on the machine's speed.
@pytest.mark.xfail(reason="uploads are not paced")
def test_lookups_stay_on_time_while_an_upload_fills_the_links(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("PYTHONPATH", ENVIRONMENT["PYTHONPATH"])
    run_in_namespaces("tests.interfaces.test_full_links", tmp_path)


if __name__ == "__main__":
    look_up_during_an_upload(Path(sys.argv[1]))
