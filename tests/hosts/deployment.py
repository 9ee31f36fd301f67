"""A cluster deployed as docs/operate/deploying.md says: from configuration files, with TLS, self-placed."""

import itertools
from pathlib import Path

from tests.checker.service import PROGRAMS, Service
from tests.hosts.host import Host, run, write_toml

CONTROL_HOSTS = 3
SEEDS = 6
CONTROLLER_PORT = 7100
PORT = 7101


class Deployment:
    def __init__(
        self,
        folder: Path,
        shards: int,
        node_hosts: int,
        routers: int,
        nodes_per_host: int = 1,
        router_threads: int = 1,
    ) -> None:
        self._certs = folder / "certs"
        count = CONTROL_HOSTS + routers + node_hosts
        self.hosts = [Host(number, folder) for number in range(count)]
        self.control = self.hosts[:CONTROL_HOSTS]
        self.routers = self.hosts[CONTROL_HOSTS : CONTROL_HOSTS + routers]
        self.nodes = self.hosts[CONTROL_HOSTS + routers :]
        run(PROGRAMS / "sheaf", "certs", "--dir", self._certs, *(f"--host={h.address}" for h in self.control))

        for host in self.control:
            host.commands[f"etcd-{host.name}"] = self._etcd_command(host)
            settings = {
                "shards": shards,
                "retire_after_s": 2,
                "replace_after_s": 15,
                "etcd": [f"{member.address}:2379" for member in self.control],
                "etcd_ca": self._certs / "etcd/ca.pem",
                "etcd_cert": self._certs / "etcd/controller.pem",
                "etcd_key": self._certs / "etcd/controller.key",
            }
            self._add(host, "controller", CONTROLLER_PORT, settings | self._client("controller"))
        for host in self.routers:
            self._add(host, "router", PORT, {"threads": router_threads} | self._client("router"))
        for host, port in itertools.product(self.nodes, range(PORT, PORT + nodes_per_host)):
            self._add(host, "shard", port, {"data_dir": host.disk / str(port)} | self._client("node"))
        write_toml(folder / "client.toml", self._client("admin"))
        self.service = Service(folder / "client.toml")

    @staticmethod
    def _add(host: Host, role: str, port: int, settings: dict[str, object]) -> None:
        listen = {"listen": f"{host.address}:{port}"}
        host.configure(f"{role}-{host.name}-{port}", PROGRAMS / "sheaf", role, settings | listen)

    def _client(self, certificate: str) -> dict[str, object]:
        return {
            "controllers": [f"{host.address}:{CONTROLLER_PORT}" for host in self.control],
            "seeds": [f"{host.address}:{PORT}" for host in self.nodes[:SEEDS]],
            "tls_ca": self._certs / "ca.pem",
            "tls_cert": self._certs / f"{certificate}.pem",
            "tls_key": self._certs / f"{certificate}.key",
        }

    def _etcd_command(self, host: Host) -> list[object]:
        flags: dict[str, object] = {
            "name": host.name,
            "data-dir": host.disk / "etcd",
            "pre-vote": "true",
            "listen-client-urls": f"https://{host.address}:2379",
            "advertise-client-urls": f"https://{host.address}:2379",
            "listen-peer-urls": f"https://{host.address}:2380",
            "initial-advertise-peer-urls": f"https://{host.address}:2380",
            "initial-cluster": ",".join(f"{h.name}=https://{h.address}:2380" for h in self.control),
        }
        for side in ("", "peer-"):
            flags[f"{side}client-cert-auth"] = "true"
            flags[f"{side}trusted-ca-file"] = self._certs / "etcd/ca.pem"
            flags[f"{side}cert-file"] = self._certs / "etcd/member.pem"
            flags[f"{side}key-file"] = self._certs / "etcd/member.key"
        return ["etcd", *(f"--{flag}={value}" for flag, value in flags.items())]
