"""The life of a release on real pods. run.sh starts this inside sandbox.sh."""

import argparse
import contextlib
import json
import os
import subprocess
import time
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path

import numpy as np

import sheaf
from tests.checker.service import ROOT, seats_of
from tests.interfaces.grpc_caller import exit_without_clean_up
from tests.kubernetes import mirroring, mishaps
from tests.kubernetes.load import ROWS, Load, read_with_the_last_release, rows_of
from tests.kubernetes.release import (
    LAST_RELEASE,
    PATIENCE_S,
    ROLE,
    TIMEOUT,
    ZONES,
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

ALL_IDS = np.arange(ROWS)


def zone_letter(shard_pod: str) -> str:
    return shard_pod.split("-")[-2]


def await_job(name: str, outcome: str = "Complete") -> None:
    run("kubectl", "wait", f"job/{name}", f"--for=condition={outcome}", TIMEOUT)


def revision() -> int:
    return int(json.loads(run("helm", "status", "sheaf", "--output=json"))["version"])


def uninstall() -> None:
    run(
        "kubectl", "create", "job", "sheaf-roll", "--image=localhost/sleep:test"
    )  # as of an upgrade that hung
    run("helm", "uninstall", "sheaf", "--cascade=foreground", "--wait", TIMEOUT)
    assert "sheaf-roll" not in [job["metadata"]["name"] for job in get("jobs")["items"]]


@contextlib.contextmanager
def record_outages(file: Path) -> Iterator[list[set[str]]]:
    """Afterwards the list has each set of shard nodes that were unready at once."""
    command = ["kubectl", "get", "pods", f"-l{ROLE}=shard", "--watch", '--output=jsonpath={@}{"\\n"}']
    outages: list[set[str]] = [set()]
    with file.open("w") as changes, subprocess.Popen(command, stdout=changes) as watch:
        try:
            yield outages
        finally:
            watch.kill()
    for pod in map(json.loads, file.read_text().splitlines()):
        name = {pod["metadata"]["name"]}
        outages.append(outages[-1] - name if is_ready(pod) else outages[-1] | name)


class Life:
    def __init__(self, release: Release) -> None:
        self.release = release
        self.values = release.values
        self.contents: dict[int, int] = {}  # by version

    def save_next_content(self) -> Path:
        file = self.release.folder / "rows/user/vectors.npy"
        file.parent.mkdir(parents=True, exist_ok=True)
        np.save(file, rows_of(len(self.contents) + 1, ALL_IDS))
        return file

    def publish(self) -> None:
        version = self.release.ask("publish", self.save_next_content().parents[1]).json()["version"]
        self.contents[version] = len(self.contents) + 1

    def check_seats(self) -> None:
        status = self.release.ask("status").json()
        places = {node["name"]: (node["machine"], node["zone"]) for node in status["nodes"]}
        spread = [(f"machine-{number}", zone) for number, zone in enumerate(ZONES)]
        seats = [sorted(places[name] for name in names) for names in seats_of(status)]
        assert seats == [spread] * self.values["shards"], seats

    def prepare(self) -> None:
        run("kubectl", "label", "namespace/default", "pod-security.kubernetes.io/enforce=restricted")
        self.release.make_authorities()
        self.release.issue_certificates()

    def upgrade_from_the_last_release(self) -> None:
        """From its chart and its image. Afterwards the namespace is as before."""
        self.release.add_volumes()
        flags = ("--set=images.sheaf=localhost/sheaf:last", "--wait", "--wait-for-jobs")
        run(*self.release.helm("install", *flags, chart=LAST_RELEASE / "deploy/helm/sheaf"))
        self.release.configure_client()
        self.publish()
        load = Load(self.release, last=partial(read_with_the_last_release, self.release))
        load.check(self.contents)
        before = identities("controller,shard,router")
        run(*self.release.helm("upgrade", "--wait"))
        self.release.await_pods()
        assert not before & identities()
        load.check(self.contents)
        self.publish()
        load.check(self.contents)
        load.end()
        uninstall()
        run("kubectl", "delete", "configmap/sheaf-founded")
        run("kubectl", "delete", "pvc", "--all", TIMEOUT)
        self.contents.clear()

    def install(self) -> None:
        self.release.add_volumes()
        run(*self.release.helm("install", "--set-string=shard.resources.requests.cpu=1000"))  # a slip
        until(lambda: len(pods("shard")) == 3 * self.release.nodes_per_zone(), "the pending pods")
        run(*self.release.helm("upgrade"))
        await_job("sheaf-init-2")
        self.release.await_pods()
        self.release.configure_client()
        self.check_seats()

    def publish_and_read_from_pods(self) -> None:
        run("kubectl", "create", "configmap", "rows", f"--from-file={self.save_next_content()}")
        run("kubectl", "apply", "-f", ROOT / "examples/kubernetes/publish.yaml")
        await_job("publish")
        lookup = ["sheaf", "lookup", "--cluster", "/etc/sheaf", "--json", "user=2"]
        answer = json.loads(run("kubectl", "exec", "deployment/sheaf-router-a", "--", *lookup))
        assert answer["tables"]["user"][0]["hex"] == rows_of(1, ALL_IDS)[2].tobytes().hex()
        self.contents[answer["version"]] = 1
        self.release.ask("pin", "--version", answer["version"]).json()

    def undo_the_first_upgrade(self) -> None:
        """The revision that it returns to has the founding job."""
        founding = revision()
        run(*self.release.helm("upgrade", "--set-string=job.podAnnotations.build=bad"))
        run("helm", "rollback", "sheaf", founding, "--wait", "--wait-for-jobs", TIMEOUT)

    def upgrade_every_role(self) -> None:
        run("kubectl", "rollout", "restart", "statefulset/sheaf-shard-a")
        until(lambda: not get("statefulset/sheaf-shard-a")["status"].get("updatedReplicas"), "the edit")
        assert "outside Helm" in attempt(*self.release.helm("upgrade")).stderr
        before = identities()
        self.values["images"]["sheaf"] = "localhost/sheaf:next"
        self.values["etcd"]["podAnnotations"] = {"restart": "1"}
        with record_outages(self.release.folder / "pods.jsonl") as outages:
            run(*self.release.helm("upgrade"))
            self.release.await_pods()
        assert not before & identities()
        assert all(len(set(map(zone_letter, names))) <= 1 for names in outages), outages
        for letter in "abc":
            assert {name for name in pods("shard") if zone_letter(name) == letter} in outages, outages

    def evict_pods(self) -> None:
        run("kubectl", "cordon", "machine-0")
        for role in ("shard", "router", "controller", "etcd"):
            machines = {pod["spec"]["nodeName"]: name for name, pod in pods(role).items()}
            run(
                "kubectl",
                "wait",
                f"pdb/sheaf-{role}",
                "--for=jsonpath={.status.disruptionsAllowed}=1",
                TIMEOUT,
            )
            assert evict(machines["machine-0"])
            assert not evict(machines["machine-1"])
        self.publish()
        run("kubectl", "uncordon", "machine-0")
        self.release.await_pods()

    def be_refused_a_restart_of_etcd_with_a_member_away(self) -> None:
        current = revision()
        machine = pods()["sheaf-etcd-0"]["spec"]["nodeName"]
        run("kubectl", "drain", machine, f"--pod-selector={ROLE}=etcd", TIMEOUT)
        until(lambda: get("statefulset/sheaf-etcd")["status"]["readyReplicas"] == 2, "the member's end")
        restart = self.release.helm("upgrade", "--set-string=etcd.podAnnotations.restart=2")
        assert "members is away" in attempt(*restart).stderr
        assert "rollback-guard" in attempt("helm", "rollback", "sheaf", 2, TIMEOUT).stderr
        assert get("statefulset/sheaf-etcd")["status"]["readyReplicas"] == 2
        run("kubectl", "uncordon", machine)
        run("helm", "rollback", "sheaf", current, TIMEOUT)
        self.release.await_pods()

    def lose_a_pod_with_no_successor(self) -> None:
        mishaps.lose_a_routers_pod_with_no_successor(self.release)

    def undo_a_bad_upgrade(self) -> None:
        mishaps.undo_a_bad_upgrade(self.release, self.publish)

    def replace_a_member_of_etcd(self) -> None:
        mishaps.replace_a_member_of_etcd(self.release)

    def restart_the_last_replicas_alone(self) -> None:
        mishaps.restart_the_last_replicas_alone(
            self.release, rows_of(self.contents[max(self.contents)], ALL_IDS)
        )

    def drain_a_zone(self) -> None:
        self.release.ask("safe-to-stop", "--wait-s=100", "--reserve=drain", f"--zone={ZONES[1]}").json()
        run(*self.release.helm("upgrade", f"--set=shard.drainZone={ZONES[1]}"))
        assert not evict("sheaf-shard-a-0")
        run("kubectl", "drain", "machine-1", TIMEOUT)
        run("kubectl", "uncordon", "machine-1")
        self.release.await_pods()
        self.release.ask("release", "drain").json()

    def add_routers_and_a_shard(self) -> None:
        before = identities("etcd,shard,router")
        self.values["router"]["perZone"] = 2
        self.values["shards"] += 1
        run(*self.release.helm("upgrade"))
        run("kubectl", "rollout", "status", "statefulset/sheaf-controller", TIMEOUT)
        self.release.await_pods()
        assert before < identities()

        def every_router_serves() -> bool:
            routers = self.release.ask("status").json()["routers"]
            return {each["name"] for each in routers if each["state"] == "up"} == set(pods("router"))

        until(every_router_serves, "the new routers")
        version = self.release.ask("rebalance", "--shards", self.values["shards"]).json()["version"]
        self.contents[version] = self.contents[max(self.contents)]
        self.check_seats()
        assert "allowShrink" in attempt(*self.release.helm("upgrade", "--set=shards=1")).stderr
        assert "zones cannot change" in attempt(*self.release.helm("upgrade", "--set=zones={p,q,r}")).stderr

    def be_refused_a_rollback_that_removes_nodes(self) -> None:
        before = identities()
        current = revision()
        assert "rollback-guard" in attempt("helm", "rollback", "sheaf", 2, TIMEOUT).stderr
        run("helm", "rollback", "sheaf", current, TIMEOUT)
        assert identities() == before

    def renew_certificates(self) -> None:
        self.release.issue_certificates()
        servers = pods().values()
        until(lambda: all(map(self.release.shows_latest_certificate, servers)), "the new certificates")

    def trust_a_second_authority_in_etcd(self) -> None:
        before = identities("etcd")
        secret = self.release.secret("etcd/member")
        secret["ca.crt"] += (self.release.certs / "root.pem").read_text()
        apply([{"kind": "Secret", "metadata": {"name": "sheaf-etcd-member"}, "stringData": secret}])
        run(*self.release.helm("upgrade"))
        run("kubectl", "rollout", "status", "statefulset/sheaf-etcd", TIMEOUT)
        assert not before & identities("etcd")

    def follow_another_cluster_and_fail_over(self) -> None:
        mirroring.follow_another_cluster_and_fail_over(self.release)

    def delete_every_pod(self) -> None:
        restarts = {
            name: pod["status"]["containerStatuses"][0]["restartCount"] for name, pod in pods().items()
        }
        assert not any(restarts.values()), restarts
        versions = sorted(self.contents)
        before = identities()
        run("kubectl", "delete", "pods", "--all", "--now", "--wait=false")
        until(lambda: not before & identities(), "the old pods' end")
        self.release.await_pods()
        with sheaf.Client(self.release.path, connect_timeout_ms=PATIENCE_S * 1000) as client:
            for version in (versions[0], *versions[-2:]):
                rows = client.snapshot(version).lookup({"user": ALL_IDS}, deadline_ms=10_000)["user"]
                assert np.array_equal(rows, rows_of(self.contents[version], ALL_IDS)), version
        self.publish()

    def restore_snapshots(self) -> None:
        """One node has none. A version that came after them is lost."""
        volumes = {
            each["spec"]["claimRef"]["name"]: Path(each["spec"]["local"]["path"])
            for each in get("pv")["items"]
            if each["status"]["phase"] == "Bound"  # A replaced volume keeps its claim's name.
        }
        copied = [claim for claim in volumes if "shard" in claim][1:]
        kept = max(self.contents)
        uninstall()
        for claim in copied:
            run("cp", "-a", volumes[claim], self.release.folder / claim)
        run(*self.release.helm("install", "--wait"))
        self.publish()

        uninstall()
        run("find", *volumes.values(), "-mindepth", 1, "-delete")
        for claim in copied:
            run("cp", "-aT", self.release.folder / claim, volumes[claim])
        run("kubectl", "delete", "configmap/sheaf-founded")  # as in a new namespace
        run(*self.release.helm("install", "--set=init=false"))
        assert get("configmap/sheaf-founded")
        founding = self.release.ask("init", "--restore", "--wait=100").json()["id"]
        assert {pod["status"]["phase"] for pod in pods("shard").values()} == {"Pending"}
        run(*self.release.helm("upgrade", "--set=init=false", f"--set-string=restore={founding}"))
        self.release.ask("rollback", "--to", kept).json()

        run("kubectl", "delete", "pod", "sheaf-shard-b-0", "--wait=false")  # It is not stamped again.
        self.release.await_pods()
        with sheaf.Client(self.release.path, connect_timeout_ms=PATIENCE_S * 1000) as client:
            rows = client.lookup({"user": ALL_IDS}, deadline_ms=10_000)["user"]
        assert np.array_equal(rows, rows_of(self.contents[kept], ALL_IDS))

    def lose_every_volume_and_install_again(self) -> None:
        """From rendered files, as tools do that cannot look at the cluster. The etcd is an existing one."""
        founded = self.release.ask("init", "--if-new").json()["id"]
        uninstall()
        run("kubectl", "delete", "pvc", "--all", TIMEOUT)
        self.values |= {"shards": 1, "zones": [], "oneMachine": True}
        self.values["shard"]["shareMachines"] = False
        self.release.add_volumes()
        run("kubectl", "cordon", "machine-1", "machine-2")
        etcd = run(*self.release.helm("template", "--show-only=templates/etcd.yaml"))
        self.values["etcd"]["existing"] = ["sheaf-etcd-1.sheaf-etcd.default.svc.cluster.local:2379"]
        rendered = etcd + run(*self.release.helm("template", "--no-hooks"))

        run("kubectl", "apply", "-f-", stdin=rendered)
        await_job("sheaf-init-1", "Failed")
        until(lambda: "has no catalog yet" in self.release.ask("status").out, "a leader with no cluster")

        run("kubectl", "delete", "configmap/sheaf-founded", "job/sheaf-init-1")
        run("kubectl", "apply", "-f-", stdin=rendered)
        await_job("sheaf-init-1")
        again = self.release.ask("init", "--if-new").json()
        assert not again["founded"]
        assert again["id"] != founded

    def lose_two_disks_after_a_publish_without_the_third(self) -> None:
        """There is one shard, so only a spare can take the absent replica's copy."""
        self.release.await_pods()
        self.publish()
        ((away, *others),) = seats_of(self.release.ask("status").json())
        run("kubectl", "cordon", "machine-0")  # No pod comes back.
        run("kubectl", "delete", "pod", away, "--now", "--wait=false")
        until(lambda: pods().get(away, {}).get("status", {}).get("phase") == "Pending", "the replica's end")
        self.publish()
        run("kubectl", "delete", "pods", *others, "--now", "--wait=false")
        until(lambda: sum(pod["status"]["phase"] == "Pending" for pod in pods().values()) == 3, "their end")
        version = max(self.contents)
        with sheaf.Client(self.release.path, connect_timeout_ms=PATIENCE_S * 1000) as client:
            rows = client.snapshot(version).lookup({"user": ALL_IDS}, deadline_ms=30_000)["user"]
        assert np.array_equal(rows, rows_of(self.contents[version], ALL_IDS))


def do(step: Callable[[], None]) -> None:
    began = time.monotonic()
    step()
    print(f"{time.strftime('%X')} {step.__name__}: {time.monotonic() - began:.0f} s", flush=True)


def live(life: Life) -> None:
    do(life.prepare)
    do(life.upgrade_from_the_last_release)
    do(life.install)
    do(life.publish_and_read_from_pods)
    load = Load(life.release)
    for step in (
        life.undo_the_first_upgrade,
        life.upgrade_every_role,
        life.evict_pods,
        life.be_refused_a_restart_of_etcd_with_a_member_away,
        life.lose_a_pod_with_no_successor,
        life.undo_a_bad_upgrade,
        life.replace_a_member_of_etcd,
        life.drain_a_zone,
        life.add_routers_and_a_shard,
        life.be_refused_a_rollback_that_removes_nodes,
        life.renew_certificates,
        life.trust_a_second_authority_in_etcd,
    ):
        do(step)
        life.publish()
        load.check(life.contents)
    load.end()
    print(f"No lookup failed, and these were right: {dict(load.answers)}")
    do(life.follow_another_cluster_and_fail_over)
    do(life.delete_every_pod)
    do(life.restart_the_last_replicas_alone)
    do(life.restore_snapshots)
    do(life.lose_every_volume_and_install_again)
    do(life.lose_two_disks_after_a_publish_without_the_third)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--dns-cache-s", type=int, required=True)
    parser.add_argument("--shards", type=int, default=2)
    options = parser.parse_args()
    if "SHEAF_SANDBOX" not in os.environ:
        parser.error("this deletes every pod and volume claim, so it runs only inside sandbox.sh")
    options.folder.mkdir()
    try:
        live(Life(Release(options.folder.resolve(), options.shards, options.dns_cache_s)))
    except Exception:
        print(attempt("kubectl", "get", "pods,pdb", "--output=wide").stdout)
        print(attempt("kubectl", "events", "--types=Warning").stdout[-3000:], flush=True)
        raise
    exit_without_clean_up()


if __name__ == "__main__":
    main()
