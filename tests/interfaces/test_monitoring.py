import os
import re
import subprocess
import urllib.request
from html.parser import HTMLParser
from pathlib import Path

import numpy as np

import sheaf
from tests.interfaces.support import DEADLINE_MS, ROOT, SHEAF, Cluster, run, wait_until
from tests.scenarios.support import readiness_at

ALERTS = ROOT / "deploy" / "prometheus"


def get(address: str, path: str) -> str:
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(
        f"http://{address}{path}"
    ) as response:
        return str(response.read().decode())


def http_addresses(cluster: Cluster) -> dict[str, str]:
    return {
        process["name"]: process["http_address"]
        for process in cluster.processes()
        if process["role"] != "etcd"
    }


def metrics_of_a_mirror(cluster: Cluster) -> str:
    """It waits for its model's first version."""
    ends = ("--cluster", str(cluster.folder), "--to", str(cluster.folder), "--model", "unpublished")
    command = [str(SHEAF), "mirror", *ends, "--follow", "--http", "127.0.0.1:0"]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as mirror:
        try:
            assert mirror.stderr
            metrics = get(re.findall(r"//([^/]+)/", mirror.stderr.readline())[0], "/metrics")
        finally:
            mirror.kill()
    run("promtool", "check", "metrics", input=metrics)
    return metrics


def test_the_alert_rules_fire_when_they_should() -> None:
    assert "SUCCESS" in run("promtool", "test", "rules", ALERTS / "alerts_test.yml")


def test_every_role_is_ready_and_exports_what_the_alerts_and_the_manual_name(
    cluster: Cluster, client: sheaf.Client, table: str
) -> None:
    addresses = http_addresses(cluster).values()
    wait_until(lambda: set(map(readiness_at, addresses)) == {"ready\n"})
    sheaf.publish(cluster, {table: np.ones((1, 1), np.uint8)})
    client.lookup({table: [0]}, deadline_ms=DEADLINE_MS)
    wait_until(lambda: f'"{table}"' in get(http_addresses(cluster)[cluster.status()["leader"]], "/metrics"))
    wait_until(
        lambda: any("sheaf_reported_lookup_seconds_bucket" in get(each, "/metrics") for each in addresses)
    )
    exported: set[str] = set()
    for address in addresses:
        assert readiness_at(address) == "ready\n"
        metrics = get(address, "/metrics")
        run("promtool", "check", "metrics", input=metrics)
        exported |= set(re.findall(r"\bsheaf_\w+", metrics))
    exported |= set(re.findall(r"\bsheaf_\w+", metrics_of_a_mirror(cluster)))
    for source in (ALERTS / "alerts.yml", ROOT / "docs/operate/monitoring.md"):
        assert set(re.findall(r"\bsheaf_\w+", source.read_text())) - exported == set()


class RenderedPage(HTMLParser):
    """The document that Chromium builds from an address."""

    def __init__(self, address: str, profile: Path) -> None:
        super().__init__()
        self.tags: set[str] = set()
        self.texts: list[str] = []
        self.map: dict[str, str] = {}  # node -> state
        flags = "--headless --disable-gpu --disable-quic --no-first-run --disable-background-networking"
        flags += " --disable-component-update --disable-sync --no-proxy-server --dump-dom"
        flags += " --no-sandbox" if os.geteuid() == 0 else ""
        self.feed(run("chromium", *flags.split(), f"--user-data-dir={profile}", f"http://{address}/"))

    def handle_starttag(self, tag: str, attrs: list[tuple[str, str | None]]) -> None:
        self.tags.add(tag)
        attributes = {name: value or "" for name, value in attrs}
        if attributes.get("title", "").startswith("shard-"):
            self.map[attributes["title"].split()[0]] = attributes["class"]

    def handle_data(self, data: str) -> None:
        self.texts.append(data)


def test_the_status_page_in_a_browser(cluster: Cluster, tmp_path: Path) -> None:
    table, label = "<img src>&amp;", "</td><script>document.body.remove()</script>"
    sheaf.publish(cluster, {table: np.ones((1234, 8), np.float16)}, label=label)
    draft = sheaf.Draft(cluster, {table: sheaf.Patch()}, parts=4, label="still <b>running")
    addresses = http_addresses(cluster)
    leader = cluster.status()["leader"]

    with cluster.shard_paused(1, replica=2):
        wait_until(lambda: cluster.status()["under_replicated"] == 1)
        page = RenderedPage(addresses[leader], tmp_path / "leader")
    draft.cancel()
    wait_until(lambda: cluster.status()["under_replicated"] == 0)

    assert {table, label, "1,234", "8 × float16", "still <b>running", "0 of 4", "router-1", "p99"} <= set(
        page.texts
    )
    assert not page.tags & {"script", "img", "b"}
    assert page.map == {node["name"]: "up" for node in cluster.processes("shard")} | {"shard-1-2": "down"}

    standby = next(
        process["name"] for process in cluster.processes("controller") if process["name"] != leader
    )
    assert "lead" in "".join(RenderedPage(addresses[standby], tmp_path / "standby").texts)
