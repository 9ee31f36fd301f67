"""Steps of a release's life in which something goes wrong. Each leaves every pod ready again."""

import contextlib
import os
import signal
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Literal

import numpy as np

import sheaf
from tests.kubernetes.load import ROWS, Rows
from tests.kubernetes.release import (
    DOMAIN,
    ROLE,
    TIMEOUT,
    Release,
    apply,
    attempt,
    evict,
    get,
    identities,
    is_ready,
    pods,
    run,
    until,
)


def restarts(pod: str) -> int:
    return sum(
        each["restartCount"] for each in pods().get(pod, {}).get("status", {}).get("containerStatuses", [])
    )


@contextlib.contextmanager
def no_pod_can_be_created() -> Iterator[None]:
    """As when an admission webhook is down."""
    rule = {"apiGroups": [""], "apiVersions": ["v1"], "operations": ["CREATE"], "resources": ["pods"]}
    hook = {
        "name": "policy.example.com",
        "rules": [rule],
        "clientConfig": {"url": "https://127.0.0.1:9"},
        "sideEffects": "None",
        "admissionReviewVersions": ["v1"],
    }
    kind = {"apiVersion": "admissionregistration.k8s.io/v1", "kind": "ValidatingWebhookConfiguration"}
    apply([{**kind, "metadata": {"name": "policy"}, "webhooks": [hook]}])
    probe = ("kubectl", "run", "probe", "--image=none", "--dry-run=server", "--namespace=kube-public")
    until(lambda: "policy.example.com" in attempt(*probe).stderr, "the webhook")
    yield
    run("kubectl", "delete", "validatingwebhookconfiguration/policy")


def lose_a_routers_pod_with_no_successor(release: Release) -> None:
    """A budget must go on counting a zone that has no pod."""
    zones = {pod["spec"]["nodeName"]: name for name, pod in pods("router").items()}
    with no_pod_can_be_created():
        until(lambda: evict(zones["machine-0"]), "the first eviction")
        until(lambda: get("pdb/sheaf-router")["status"]["expectedPods"] == 2, "the zone's absence")
        assert not evict(zones["machine-1"])
    release.await_pods()


def undo_a_bad_upgrade(release: Release, publish: Callable[[], None]) -> None:
    """It must stay in the first zone, also if a node of another crashes meanwhile."""
    victim = "sheaf-shard-b-0"
    assert attempt(*release.helm("upgrade", "--set=shard.config.thread=4", "--timeout=10s")).returncode
    until(lambda: "sheaf-shard-a-0" in pods() and restarts("sheaf-shard-a-0"), "the first zone's failure")
    assert not evict("sheaf-shard-c-0")

    for command in Path("/proc").glob("[0-9]*/cmdline"):  # only the sandbox's processes
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            if f"--name={victim}\0".encode() in command.read_bytes():
                os.kill(int(command.parent.name), signal.SIGKILL)
    until(lambda: restarts(victim) and is_ready(pods()[victim]), "the node that was not upgraded")
    publish()

    run("helm", "rollback", "sheaf", TIMEOUT)
    release.await_pods()
    release.ask("safe-to-stop", "--wait-s=100", victim).json()
    run("kubectl", "delete", "pod", victim, "--wait=false")  # which clears its count of restarts
    until(lambda: victim in pods() and not restarts(victim), "its successor")
    release.await_pods()


def replace_a_member_of_etcd(release: Release) -> None:
    member = "sheaf-etcd-1"
    keys = release.certs / "etcd"
    others = ",".join(f"https://sheaf-etcd-{number}.sheaf-etcd.{DOMAIN}:2379" for number in (0, 2))
    files = (f"--cacert={keys}/ca.pem", f"--cert={keys}/controller.pem", f"--key={keys}/controller.key")
    etcdctl = ("etcdctl", f"--endpoints={others}", *files, "member")

    (line,) = (each for each in run(*etcdctl, "list").splitlines() if member in each)
    number, _, _, url, *_ = line.split(", ")
    until(lambda: not attempt(*etcdctl, "remove", number).returncode, "the removal")
    until(lambda: not attempt(*etcdctl, "add", member, f"--peer-urls={url}").returncode, "the addition")
    run("kubectl", "create", "configmap", "sheaf-etcd-joining", "--from-literal=state=existing")
    before = identities("etcd")
    run("kubectl", "delete", f"pvc/data-{member}", f"pod/{member}", "--wait=false")
    until(lambda: identities("etcd") - before, "the member's new pod")
    release.await_pods()
    run("kubectl", "delete", "configmap", "sheaf-etcd-joining")
    assert run(*etcdctl, "list").count(", started, ") == 3


def restart_the_last_replicas_alone(release: Release, rows: Rows) -> None:
    """They get new addresses, no controller runs, and they stay unready. Yet new readers are served."""
    away = ("statefulset/sheaf-controller", "statefulset/sheaf-shard-b", "statefulset/sheaf-shard-c")
    counts = {name: get(name)["spec"]["replicas"] for name in away}
    run("kubectl", "scale", "--replicas=0", away[0])
    until(lambda: not pods("controller"), "the controllers' end")
    run("kubectl", "scale", "--replicas=0", *away[1:])
    until(lambda: len(pods("shard")) == release.nodes_per_zone(), "the other zones' end")
    before = identities("shard")
    run("kubectl", "delete", "pods", f"-l{ROLE}=shard", "--now", "--wait=false")
    until(lambda: not before & identities("shard"), "the old pods' end")

    def is_served(path: Literal["direct", "auto"]) -> bool:
        with contextlib.suppress(sheaf.SheafError), sheaf.Client(release.path, path=path) as client:
            answer = client.lookup({"user": np.arange(ROWS)}, deadline_ms=5000)
            assert np.array_equal(answer["user"], rows)
            return True
        return False

    until(lambda: is_served("direct") and is_served("auto"), "a new reader's answer")
    assert not any(map(is_ready, pods("shard").values()))
    for name, count in counts.items():
        run("kubectl", "scale", f"--replicas={count}", name)
    release.await_pods()
