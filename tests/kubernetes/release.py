"""The chart's release in the sandbox, and what an operator provides for it: volumes and certificates."""

import json
import re
import socket
import ssl
import subprocess
import tarfile
import uuid
from collections.abc import Callable
from pathlib import Path
from typing import Any

from tests.checker.service import PROGRAMS, ROOT, Service, eventually

CHART = ROOT / "deploy/helm/sheaf"
LAST_RELEASE = ROOT / "build/f33c41fc"  # run.sh builds it
DOMAIN = "default.svc.cluster.local"
ZONES = ("east", "north", "west")  # of machine-0, machine-1 and machine-2
PATIENCE_S = 400
TIMEOUT = f"--timeout={PATIENCE_S}s"
ROLE = "app.kubernetes.io/component"
CERTIFICATES = ("node", "controller", "router", "admin", "etcd/member", "etcd/controller")


def attempt(*words: object, stdin: str = "") -> subprocess.CompletedProcess[str]:
    return subprocess.run(list(map(str, words)), input=stdin, capture_output=True, text=True, check=False)


def run(*words: object, stdin: str = "") -> str:
    done = attempt(*words, stdin=stdin)
    assert done.returncode == 0, f"{done.args}: {done.stderr}"
    return done.stdout


def until(condition: Callable[[], object], what: str) -> None:
    assert eventually(condition, PATIENCE_S), f"waited in vain for {what}"


def get(*words: str) -> Any:
    return json.loads(run("kubectl", "get", "--output=json", *words))


def apply(objects: list[dict[str, Any]]) -> None:
    items = [{"apiVersion": "v1", **each} for each in objects]
    run("kubectl", "apply", "-f-", stdin=json.dumps({"apiVersion": "v1", "kind": "List", "items": items}))


def pods(roles: str = "etcd,controller,shard,router") -> dict[str, Any]:
    return {pod["metadata"]["name"]: pod for pod in get("pods", f"-l{ROLE} in ({roles})")["items"]}


def identities(*roles: str) -> set[str]:
    return {pod["metadata"]["uid"] for pod in pods(*roles).values()}


def is_ready(pod: Any) -> bool:
    conditions = {each["type"]: each["status"] for each in pod["status"].get("conditions", [])}
    return conditions.get("Ready") == "True" and "deletionTimestamp" not in pod["metadata"]


def evict(pod: str) -> bool:
    """As `kubectl drain` does. False if a budget forbids it."""
    eviction = json.dumps({"apiVersion": "policy/v1", "kind": "Eviction", "metadata": {"name": pod}})
    path = f"/api/v1/namespaces/default/pods/{pod}/eviction"
    done = attempt("kubectl", "create", "--raw", path, "-f-", stdin=eviction)
    assert done.returncode == 0 or "disruption budget" in done.stderr, done.stderr
    return done.returncode == 0


def imported_image(archives: Path) -> str:
    """The name of Sheaf's numbered image among those that the sandbox has imported."""
    names = []
    for file in archives.glob("*.tar"):
        with tarfile.open(file) as archive:
            index = archive.extractfile("index.json")
            names += re.findall(r"localhost/sheaf:[\d.]+", index.read().decode() if index else "")
    return str(max(names))


class Release(Service):
    def __init__(self, folder: Path, shards: int, dns_cache_s: int) -> None:
        super().__init__(folder / "client.toml")
        self.folder = folder
        self.certs = folder / "certs"
        small = {"requests": {"cpu": "10m", "memory": "64Mi"}, "limits": {"memory": "512Mi"}}
        self.values: dict[str, Any] = {
            "images": {"etcd": "localhost/etcd:test", "kubectl": "localhost/kubectl:test"},
            "shards": shards,
            "zones": ZONES,
            "dnsCacheSeconds": dns_cache_s,
            **{role: {"resources": small} for role in ("etcd", "controller", "shard", "router")},
        }
        self.values["images"] |= {"sheaf": imported_image(folder.parent / "images"), "pullPolicy": "Never"}
        self.values["shard"]["shareMachines"] = True

    def nodes_per_zone(self) -> int:
        """With the chart's default of one spare."""
        return int(self.values["shards"]) + 1

    def helm(self, verb: str, *flags: str, chart: Path = CHART) -> list[str]:
        """The command, with the present values."""
        file = self.folder / "values.json"
        file.write_text(json.dumps(self.values))
        return ["helm", verb, "sheaf", str(chart), f"--values={file}", TIMEOUT, *flags]

    def add_volumes(self) -> None:
        """Empty local disks, enough for any spread of one release's pods."""
        is_default = {"storageclass.kubernetes.io/is-default-class": "true"}
        volumes: list[dict[str, Any]] = [
            {
                "apiVersion": "storage.k8s.io/v1",
                "kind": "StorageClass",
                "metadata": {"name": "local", "annotations": is_default},
                "provisioner": "kubernetes.io/no-provisioner",
                "volumeBindingMode": "WaitForFirstConsumer",
            }
        ]
        for zone in ZONES * (3 * self.nodes_per_zone() + 3):
            path = self.folder / "volumes" / uuid.uuid4().hex
            path.mkdir(parents=True)
            place = {"key": "topology.kubernetes.io/zone", "operator": "In", "values": [zone]}
            spec = {
                "storageClassName": "local",
                "capacity": {"storage": "20Gi"},
                "accessModes": ["ReadWriteOnce"],
                "local": {"path": str(path)},
                "nodeAffinity": {"required": {"nodeSelectorTerms": [{"matchExpressions": [place]}]}},
            }
            volumes.append({"kind": "PersistentVolume", "metadata": {"name": path.name}, "spec": spec})
        apply(volumes)

    def make_authorities(self) -> None:
        """An intermediate under a root."""
        self.certs.mkdir()
        root = self.certs / "root"
        for name, signer in (("root", []), ("ca", ["-CA", f"{root}.pem", "-CAkey", f"{root}.key"])):
            files = ["-keyout", self.certs / f"{name}.key", "-out", self.certs / f"{name}.pem"]
            run(
                "openssl", "req", "-x509", "-newkey", "rsa", "-noenc", "-subj", f"/CN={name}", *files, *signer
            )

    def issue_certificates(self) -> None:
        for name in CERTIFICATES:
            (self.certs / f"{name}.pem").unlink(missing_ok=True)
        hosts = [f"--host=*.sheaf-etcd.{DOMAIN}", f"--host=sheaf-router.{DOMAIN}"]
        run(PROGRAMS / "sheaf", "certs", "--dir", self.certs, "--cluster-name", "pods", *hosts)
        for name in CERTIFICATES:
            metadata = {"name": f"sheaf-{name.replace('/', '-')}"}
            apply([{"kind": "Secret", "metadata": metadata, "stringData": self.secret(name)}])
        for key, text in self.secret("admin").items():
            (self.folder / key).write_text(text)

    def secret(self, name: str) -> dict[str, str]:
        """As issuers deliver it: only the root is the authority, and the intermediate comes bundled."""
        files = {"ca.crt": ["root.pem"], "tls.crt": [f"{name}.pem", "ca.pem"], "tls.key": [f"{name}.key"]}
        if name.startswith("etcd"):
            files |= {"ca.crt": ["etcd/ca.pem"], "tls.crt": [f"{name}.pem"]}
        return {key: "".join((self.certs / part).read_text() for part in files[key]) for key in files}

    def shows_latest_certificate(self, pod: Any) -> bool:
        role = pod["metadata"]["labels"][ROLE]
        shown = {"shard": "node", "etcd": "etcd/member"}.get(role, role)
        caller, port = ("etcd/controller", 2379) if role == "etcd" else ("admin", 7100)
        context = ssl.create_default_context(cadata=self.secret(caller)["ca.crt"])
        context.check_hostname = False
        context.load_cert_chain(self.certs / f"{caller}.pem", self.certs / f"{caller}.key")
        with context.wrap_socket(
            socket.create_connection((pod["status"]["podIP"], port), PATIENCE_S)
        ) as link:
            certificate = link.getpeercert(binary_form=True)
        return certificate == ssl.PEM_cert_to_DER_cert((self.certs / f"{shown}.pem").read_text())

    def configure_client(self) -> None:
        text = get("configmap/sheaf-config")["data"]["client.toml"]
        self.path.write_text(text.replace("/etc/sheaf-tls/", ""))

    def await_pods(self) -> None:
        count = 3 * (2 + self.nodes_per_zone() + self.values["router"].get("perZone", 1))
        until(lambda: list(map(is_ready, pods().values())) == [True] * count, f"{count} ready pods")
