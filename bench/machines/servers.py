"""One machine's servers. They outlive the program that starts them, and are known by files of process IDs."""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from bench.machines.deployment import ETCD_PEER_PORT, Deployment, Server

FIRST_GROUP = 40_000  # Each server runs in a group of its own, by which a packet filter knows its sockets.


@dataclass
class Folders:
    programs: Path
    certs: Path
    workloads: Path
    scratch: Path
    out: Path


@contextlib.contextmanager
def dropping(name: str, sent: str, heard: str) -> Iterator[None]:
    """Meanwhile the packets that match these nft expressions vanish."""
    rules = f"""table inet {name} {{
        chain sent {{ type filter hook output priority 0; {sent} drop; }}
        chain heard {{ type filter hook input priority 0; {heard} drop; }}
    }}"""
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
    try:
        yield
    finally:
        subprocess.run(["nft", f"delete table inet {name}"], check=True)


class Servers:
    def __init__(self, deployment: Deployment, me: str, folders: Folders) -> None:
        self._deployment = deployment
        self._me = me
        self._folders = folders
        self.mine = [server for server in deployment.servers() if server.host == me]

    def start_all(self) -> None:
        for server in self.mine:
            self._start(server)

    def stop_all(self) -> None:
        for server in self.mine:
            self._signal(server, signal.SIGKILL)
        while any(map(self.pid, self.mine)):
            time.sleep(0.05)
        shutil.rmtree(self._folders.scratch, ignore_errors=True)

    def pid(self, server: Server) -> int | None:
        """None unless it runs."""
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            pid = int(self._file(server, "pid").read_text())
            if server.name in Path(f"/proc/{pid}/cmdline").read_text():
                return pid
        return None

    def apply(self, fault: dict[str, Any], server: Server) -> None:
        """Returns when the fault is over."""
        match fault["action"]:
            case "kill":
                self._signal(server, signal.SIGKILL)
            case "restart":
                self._start(server)
            case "pause":
                self._signal(server, signal.SIGSTOP)
                time.sleep(fault["for_ms"] / 1000)
                self._signal(server, signal.SIGCONT)
            case "isolate":
                sent = f"meta skgid {FIRST_GROUP + server.port}"
                with dropping("isolate", sent=sent, heard=f"th dport {server.port}"):
                    time.sleep(fault["for_ms"] / 1000)
            case _:
                raise ValueError(f"cannot apply {fault}")

    def lose_all(self, for_s: float) -> None:
        """To callers it is as if the machine lost its power: no connection is closed, and no dial refused."""
        ports = ", ".join(map(str, {ETCD_PEER_PORT, *(server.port for server in self.mine)}))
        with dropping("lost", sent=f"th sport {{ {ports} }}", heard=f"th dport {{ {ports} }}"):
            for server in self.mine:
                self._signal(server, signal.SIGKILL)
            time.sleep(for_s)
        self.start_all()

    def client_file(self, zone: int | None) -> Path:
        return self._configure("client", "admin", {} if zone is None else {"zone": f"zone{zone}"})

    def _file(self, server: Server, kind: str) -> Path:
        return self._folders.scratch / f"{server.name}.{kind}"

    def _signal(self, server: Server, number: signal.Signals) -> None:
        if pid := self.pid(server):
            os.kill(pid, number)

    def _start(self, server: Server) -> None:
        words = self._etcd_command(server) if server.role == "etcd" else self._sheaf_command(server)
        with self._file(server, "log").open("a") as log:
            process = subprocess.Popen(
                words, stdin=subprocess.DEVNULL, stdout=log, stderr=log, group=FIRST_GROUP + server.port
            )
        self._file(server, "pid").write_text(str(process.pid))

    def _configure(self, name: str, certificate: str, settings: dict[str, object]) -> Path:
        certs = self._folders.certs
        settings |= {
            "controllers": [server.address for server in self._deployment.having("controller")],
            "seeds": self._deployment.seeds(),
            "tls_ca": certs / "ca.pem",
            "tls_cert": certs / f"{certificate}.pem",
            "tls_key": certs / f"{certificate}.key",
        }
        path = self._folders.scratch / f"{name}.toml"
        path.write_text("".join(f"{k} = {json.dumps(v, default=str)}\n" for k, v in settings.items()))
        return path

    def _sheaf_command(self, server: Server) -> list[str]:
        role = "shard" if server.role == "spare" else server.role
        settings: dict[str, object] = {
            "name": server.name,
            "machine": self._me,
            "zone": f"zone{server.zone}",
            "listen": f"0.0.0.0:{server.port}",
            "advertise": server.address,
        }
        if role == "shard":
            settings["data_dir"] = self._file(server, "data")
        if server.shard is not None:
            settings |= {"shard": server.shard, "replica": server.zone}
        if role == "controller":
            certs = self._folders.certs / "etcd"
            settings |= {
                "shards": self._deployment.shards,
                "etcd": [member.address for member in self._deployment.having("etcd")],
                "etcd_ca": certs / "ca.pem",
                "etcd_cert": certs / "controller.pem",
                "etcd_key": certs / "controller.key",
            }
        settings |= self._deployment.settings.get(role, {})
        path = self._configure(server.name, "node" if role == "shard" else role, settings)
        return [str(self._folders.programs / "sheaf"), role, "--config", str(path)]

    def _etcd_command(self, server: Server) -> list[str]:
        certs = self._folders.certs / "etcd"
        peers = {m.name: f"https://{m.host}:{ETCD_PEER_PORT}" for m in self._deployment.having("etcd")}
        security = {
            "client-cert-auth": "true",
            "trusted-ca-file": certs / "ca.pem",
            "cert-file": certs / "member.pem",
            "key-file": certs / "member.key",
        }
        flags = {
            "name": server.name,
            "data-dir": self._file(server, "data"),
            "pre-vote": "true",
            "listen-client-urls": f"https://0.0.0.0:{server.port}",
            "advertise-client-urls": f"https://{server.address}",
            "listen-peer-urls": f"https://0.0.0.0:{ETCD_PEER_PORT}",
            "initial-advertise-peer-urls": peers[server.name],
            "initial-cluster": ",".join(f"{name}={url}" for name, url in peers.items()),
            **security,
            **{f"peer-{flag}": value for flag, value in security.items()},
        }
        return ["etcd", *(f"--{flag}={value}" for flag, value in flags.items())]
