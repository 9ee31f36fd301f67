"""The chart's mirror, whose source is a local cluster with an authority of its own."""

import urllib.request

import numpy as np

import sheaf
from tests.checker.service import PROGRAMS, LocalCluster, version_of
from tests.kubernetes.load import ROWS, rows_of
from tests.kubernetes.release import PATIENCE_S, Release, apply, pods, run, until

HOST = "10.88.0.1"  # where pods reach this process, by sandbox.sh
MODEL = "ctr"


def open_to_pods(source: LocalCluster) -> dict[str, list[str]]:
    """Gives the chart's values for it."""
    addresses: dict[str, list[str]] = {"controllers": [], "seeds": []}
    settings = {}
    for name, process in source.processes().items():
        if key := {"controller": "controllers", "shard": "seeds"}.get(process["role"]):
            port = process["address"].rpartition(":")[2]
            file = source.config(name)
            file.write_text(file.read_text().replace('\nlisten = "127.0.0.1', '\nlisten = "0.0.0.0'))
            settings[name] = f'advertise = "{HOST}:{port}"'
            addresses[key].append(f"{HOST}:{port}")
    source.configure(settings)
    certs, rights = source.path / "certs", ("--right=read", "--right=publish", f"--model={MODEL}")
    run(PROGRAMS / "sheaf", "certs", "--dir", certs, "--name=mirror", *rights)
    files = {"ca.crt": "ca.pem", "tls.crt": "mirror.pem", "tls.key": "mirror.key"}
    secret = {key: (certs / name).read_text() for key, name in files.items()}
    apply([{"kind": "Secret", "metadata": {"name": "sheaf-source"}, "stringData": secret}])
    return addresses


def follow_another_cluster_and_fail_over(release: Release) -> None:
    ids = np.arange(ROWS)
    source = LocalCluster(release.folder / "source")

    def await_copy(content: int, erased: int = 0) -> None:
        floor = version_of(source.ask("status").json(), MODEL)

        def is_copied() -> bool:
            listed = release.ask("versions", "--model", MODEL)
            return listed.code == "ok" and listed.json()[-1]["source"]["version"] == floor

        until(is_copied, f"the copy of version {floor}")
        with sheaf.Client(release.path, model=MODEL, connect_timeout_ms=PATIENCE_S * 1000) as client:
            newest = release.ask("versions", "--model", MODEL).json()[-1]["version"]
            answer = client.lookup({"user": ids}, min_version=newest, deadline_ms=30_000)
        assert np.array_equal(answer.found("user"), ids >= erased)
        assert np.array_equal(answer["user"][erased:], rows_of(content, ids)[erased:])

    try:
        source.up("--shards", 1, "--routers", 0)
        release.values["mirror"] = {
            "models": [MODEL],
            "source": open_to_pods(source),
            "resources": release.values["router"]["resources"],
        }
        sheaf.publish(source.path, {"user": (ids, rows_of(1, ids))}, model=MODEL)
        run(*release.helm("upgrade", "--wait"))
        await_copy(1)

        ((name, pod),) = pods("mirror").items()
        direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with direct.open(f"http://{pod['status']['podIP']}:7080/metrics", timeout=PATIENCE_S) as page:
            assert f'sheaf_mirror_lag_seconds{{model="{MODEL}"}}' in page.read().decode()
        run("kubectl", "delete", "pod", name, "--now")
        sheaf.publish(source.path, {"user": (ids, rows_of(2, ids))}, model=MODEL, delta=True)
        sheaf.erase(source.path, {"user": [0]}, model=MODEL)
        await_copy(2, erased=1)
    finally:
        source.remove()

    release.values["mirror"]["models"] = []
    run(*release.helm("upgrade", "--wait"))
    until(lambda: not pods("mirror"), "the mirror's end")
    sheaf.publish(release.path, {"user": (ids, rows_of(3, ids))}, model=MODEL)
    release.ask("drop-model", "--force", MODEL).json()
