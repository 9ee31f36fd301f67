"""One machine's part in a series of measurements on separate machines.

Every machine runs the same command, apart from --me. They agree by the clock alone, so their clocks must be
within a few milliseconds. Afterwards, put their --out folders side by side and give them to machines_report.

HOSTS is JSON: {"control": HOST, "shard": [HOST...], "router": [...], "ranker": [...]}. A unit is an equal
share of each list, and a list's machines take turns in the zones. The control machine runs each cluster's
etcd, controller and publisher. Each STEP is a JSON object with the fields of `Step`.
"""

import argparse
import itertools
import json
import os
import shutil
import signal
import subprocess
import threading
import time
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from experiments.growth.costs import cpu_ms

REPLICAS = 3
SEEDS = 6
LEADER_RATE = 10.0  # requests/s from the control machine, on top of the rankers'
CONTROLLER_PORT, ETCD_PORT, ROUTER_PORT, BARE_PORT, SHARD_PORT = 7100, 7200, 7300, 7400, 8000
# Seconds from the beginning of a step.
SHEAF_GENERATORS_AT, BARE_PROBES_AT = 32, 5
PROBE_S, FULL_RUN_S = 6, 60
PROBE_GAP_S = 4  # as sheaf-bench has it
WIND_DOWN_S = 5
BARE_LEAD_S = 3  # in which it connects and warms up
BARE_THREADS = 16
BARE_FETCHED_IDS = 2800  # the hot cache answers the rest


@dataclass
class Step:
    name: str
    units: int  # in each cluster
    rates: list[int]  # requests/s for each unit
    clusters: int = 1  # which run at once, and share only the network and the control machine
    shards: int = 0
    zones: int = 3
    bare_fanout: int = 0  # if set, experiments/bare-network runs instead of Sheaf
    full_run: bool = False  # at the first rate, instead of probes
    deadline_ms: float = 100
    rankers: int = 8  # on each of their machines
    warm_up_s: int = 10  # for them to connect, too
    programs: str = "."  # a subfolder of --programs, for comparing builds

    def spans(self) -> list[tuple[int, int]]:
        """When each measurement begins and ends."""
        first = BARE_PROBES_AT if self.bare_fanout else SHEAF_GENERATORS_AT + self.warm_up_s
        length = FULL_RUN_S if self.full_run else PROBE_S
        starts = (first + index * (length + PROBE_GAP_S) for index in range(len(self.rates)))
        return [(start, start + length) for start in starts]

    def length_s(self) -> int:
        return self.spans()[-1][1] + WIND_DOWN_S * (3 if self.full_run else 1)


def sleep_until(unix_s: float) -> None:
    time.sleep(max(unix_s - time.time(), 0))


def read_meters(pids: list[int]) -> dict[str, float]:
    _, *ticks = Path("/proc/stat").read_text().partition("\n")[0].split()[:9]
    *_, idle, waiting, _, _, stolen = seconds = [int(tick) / os.sysconf("SC_CLK_TCK") for tick in ticks]
    names, values = (
        line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if "Tcp" in line
    )
    tcp = dict(zip(names, values, strict=True))
    return {
        "wall_s": time.monotonic(),
        "all_s": sum(seconds),
        "busy_s": sum(seconds) - idle - waiting - stolen,
        "stolen_s": stolen,
        "own_s": sum(cpu_ms(Path(f"/proc/{pid}")) for pid in pids) / 1000,
        "segments": int(tcp["InSegs"]) + int(tcp["OutSegs"]),
        "resent": int(tcp["RetransSegs"]),
    }


class Machine:
    def __init__(self, arguments: argparse.Namespace, step: Step, start: float) -> None:
        self._me: str = arguments.me
        self._step = step
        self._start = start
        self._programs: Path = arguments.programs / step.programs
        self._certs: Path = arguments.certs
        self._source: Path = arguments.workload
        self._spec = json.loads((self._source / "workload.json").read_text())
        self._scratch: Path = arguments.scratch / step.name
        self._workload = self._scratch / "workload"
        self._out: Path = arguments.out / step.name
        self._processes: dict[str, subprocess.Popen[bytes]] = {}
        self._commands: dict[str, tuple[object, ...]] = {}

        hosts = json.loads(arguments.hosts.read_text())
        self._control: str = hosts.pop("control")
        self._everyone: list[str] = list(itertools.chain(*hosts.values()))
        sizes = {role: len(names) * step.units // arguments.units for role, names in hosts.items()}
        self._clusters: list[dict[str, list[str]]] = [
            {role: hosts[role][index * size : (index + 1) * size] for role, size in sizes.items()}
            for index in range(step.clusters)
        ]

    def run(self) -> None:
        self._workload.mkdir(parents=True)
        spec = self._spec | {"deadline_ms": self._step.deadline_ms}
        (self._workload / "workload.json").write_text(json.dumps(spec))
        for part in filter(Path.is_dir, self._source.iterdir()):
            (self._workload / part.name).symlink_to(part)
        self._out.mkdir(parents=True)
        sleep_until(self._start)
        try:
            for number, cluster in enumerate(self._clusters):
                if self._me == self._control and not self._step.bare_fanout:
                    self._start_control(number)
                    threading.Thread(target=self._lead, args=(number,), daemon=True).start()
                for role, names in cluster.items():
                    if self._me in names:
                        play = self._play_bare if self._step.bare_fanout else self._play_sheaf
                        threading.Thread(target=play, args=(number, role), daemon=True).start()
                        self._meter({"role": role, "cluster": number})
            sleep_until(self._start + self._step.length_s() - 1)
        finally:
            for process in list(self._processes.values()):
                process.kill()
                process.wait()
            shutil.rmtree(self._scratch)

    def _meter(self, place: dict[str, object]) -> None:
        used = []
        for span in self._step.spans():
            readings = []
            for at in span:
                sleep_until(self._start + at)
                readings.append(
                    read_meters([p.pid for p in self._processes.values() if p.returncode is None])
                )
            used.append({key: readings[1][key] - before for key, before in readings[0].items()})
        (self._out / "meters.json").write_text(json.dumps(place | {"step": vars(self._step), "used": used}))

    def _spawn(self, name: str, *words: object, log: str = "servers.log") -> subprocess.Popen[bytes]:
        self._commands[name] = words
        environment = os.environ | {"FETCHED": str(BARE_FETCHED_IDS)}
        with (self._out / log).open("a") as file:
            process = subprocess.Popen(list(map(str, words)), stdout=file, stderr=file, env=environment)
        self._processes[name] = process
        return process

    def _address(self, host: str, first_port: int, index: int = 0, each: int = 1) -> str:
        """No two machines use the same port, so that a trial fits on one."""
        return f"{host}:{first_port + self._everyone.index(host) * each + index}"

    def _node_addresses(self, number: int) -> list[str]:
        machines = self._clusters[number]["shard"]
        each = self._step.shards * REPLICAS // len(machines)
        return [self._address(host, SHARD_PORT, index, each) for index in range(each) for host in machines]

    def _configure(self, name: str, number: int, certificate: str, settings: dict[str, object]) -> Path:
        settings |= {
            "controllers": [f"{self._control}:{CONTROLLER_PORT + number}"],
            "seeds": self._node_addresses(number)[:SEEDS],
            "tls_ca": self._certs / "ca.pem",
            "tls_cert": self._certs / f"{certificate}.pem",
            "tls_key": self._certs / f"{certificate}.key",
        }
        path = self._scratch / f"{name}.toml"
        path.write_text("".join(f"{k} = {json.dumps(v, default=str)}\n" for k, v in settings.items()))
        return path

    def _serve(self, role: str, number: int, address: str, settings: dict[str, object]) -> None:
        port = address.rpartition(":")[2]
        name = f"{role}-{port}"
        settings |= {"name": name, "machine": self._me, "listen": f"0.0.0.0:{port}", "advertise": address}
        path = self._configure(name, number, "router" if role == "router" else "node", settings)
        self._spawn(address, self._programs / "sheaf", role, "--config", path)

    def _start_control(self, number: int) -> None:
        etcd, peer = (f"127.0.0.1:{ETCD_PORT + 2 * number + offset}" for offset in range(2))
        ca, member = self._certs / "etcd/ca.pem", self._certs / "etcd/member"
        flags = {
            "data-dir": self._scratch / f"etcd-{number}",
            "listen-client-urls": f"https://{etcd}",
            "advertise-client-urls": f"https://{etcd}",
            "listen-peer-urls": f"http://{peer}",
            "client-cert-auth": "true",
            "trusted-ca-file": ca,
            "cert-file": f"{member}.pem",
            "key-file": f"{member}.key",
        }
        self._spawn(etcd, "etcd", *(f"--{flag}={value}" for flag, value in flags.items()))
        settings = {"shards": self._step.shards, "etcd": [etcd], "etcd_ca": ca}
        settings |= {"etcd_cert": self._certs / "etcd/controller.pem"}
        settings |= {"etcd_key": self._certs / "etcd/controller.key"}
        self._serve("controller", number, f"{self._control}:{CONTROLLER_PORT + number}", settings)

    def _play_sheaf(self, number: int, role: str) -> None:
        names = self._clusters[number][role]
        zone: dict[str, object] = {"zone": f"zone{names.index(self._me) % self._step.zones}"}
        if role == "ranker":
            rates = [rate * self._step.units / len(names) for rate in self._step.rates]
            self._generate(
                "part", [*self._bench(number, zone), "--follow", "--rankers", self._step.rankers], rates
            )
        elif role == "router":
            self._serve(role, number, self._address(self._me, ROUTER_PORT), zone)
            self._make_trouble(role, [self._address(host, ROUTER_PORT) for host in names])
        else:
            addresses = self._node_addresses(number)
            for index in range(names.index(self._me), len(addresses), len(names)):
                seat = {"shard": index // REPLICAS, "replica": index % REPLICAS}
                self._serve(role, number, addresses[index], zone | seat | {"data_dir": f"data-{index}"})
            self._make_trouble(role, addresses)

    def _make_trouble(self, role: str, addresses: list[str]) -> None:
        """The workload's faults; in probes only its pauses. A replica is paused instead of isolated."""
        for (begin, end), fault in itertools.product(self._step.spans(), self._spec["faults"]):
            target = addresses[(fault.get("shard", 0) * REPLICAS + fault["replica"]) % len(addresses)]
            due = fault["at_s"] < end - begin and (self._step.full_run or fault["action"] == "pause")
            if due and fault["role"] == role and target in self._processes:
                wait = self._start + begin + fault["at_s"] - time.time()
                threading.Timer(wait, self._apply, (fault, target)).start()

    def _apply(self, fault: dict[str, Any], target: str) -> None:
        process = self._processes[target]
        if fault["action"] == "kill":
            process.kill()
        elif fault["action"] == "restart":
            self._spawn(target, *self._commands[target])
        else:
            process.send_signal(signal.SIGSTOP)
            time.sleep(fault["for_ms"] / 1000)
            process.send_signal(signal.SIGCONT)

    def _bench(self, number: int, zone: dict[str, object]) -> list[object]:
        client = self._configure(f"client-{number}", number, "admin", zone)
        return [self._programs / "sheaf-bench", "run", self._workload, "--cluster", client, "--no-faults"]

    def _generate(self, name: str, bench: list[object], rates: list[float]) -> None:
        if self._step.full_run:
            bench += ["--rate", rates[0], "--save", self._out / f"{name}.0"]
        else:
            bench += ["--rates", ",".join(map(str, rates)), "--duration", PROBE_S, "--save", self._out / name]
        sleep_until(self._start + SHEAF_GENERATORS_AT)
        start = self._start + self._step.spans()[0][0]
        self._spawn(name, *bench, "--loaded", 2, "--start-at", start, log="bench.log")

    def _lead(self, number: int) -> None:
        """Publishing and reading every server's counters would slow a ranker machine's own lookups."""
        bench = self._bench(number, {})
        client = bench[bench.index("--cluster") + 1]
        publish = [self._programs / "sheaf", "publish", "--cluster", client, self._workload / "v1"]
        sample = [*bench, "--loaded", 1, "--follow", "--calm", "--rate", 30, "--duration", 1]
        for words in (publish, sample, publish):  # The second publish is planned for the traffic before it.
            self._spawn(f"load-{number}", *words, log="load.log").wait()
        self._generate(f"lead{number}-part", [*bench, "--rankers", 1], [LEADER_RATE] * len(self._step.rates))

    def _play_bare(self, number: int, role: str) -> None:
        """Each ranker machine has a router of its own, which fans out within its zone."""
        cluster, bare = self._clusters[number], self._programs / "bare"
        index = cluster[role].index(self._me)
        port = self._address(self._me, BARE_PORT).rpartition(":")[2]
        if role == "shard":
            self._spawn("bare", bare, "serve", port)
        elif role == "router":
            near = itertools.cycle(cluster["shard"][index % self._step.zones :: self._step.zones])
            addresses = [self._address(next(near), BARE_PORT) for _ in range(self._step.bare_fanout)]
            self._spawn("bare", bare, "serve", port, len(addresses), *addresses)
        else:
            router = self._address(cluster["router"][index % len(cluster["router"])], BARE_PORT)
            for probe, (begin, end) in enumerate(self._step.spans()):
                rate = self._step.rates[probe] * self._step.units / len(cluster[role])
                sleep_until(self._start + begin - BARE_LEAD_S)
                words = [bare, "ask", BARE_THREADS, rate, end - begin, 1, router]
                self._spawn(f"ask-{probe}", *words, log=f"latencies.{probe}")


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("hosts", type=Path, metavar="HOSTS")
    parser.add_argument("steps", nargs="+", type=lambda text: Step(**json.loads(text)), metavar="STEP")
    parser.add_argument("--me", required=True, help="this machine's entry in HOSTS")
    parser.add_argument("--units", type=int, default=4, help="how many HOSTS has")
    parser.add_argument("--start-at", type=float, required=True, help="a Unix time")
    folders = {
        "programs": "has sheaf, sheaf-bench and bare",
        "certs": "from `sheaf certs --host 127.0.0.1`",
        "workload": "from `sheaf-bench generate`",
        "scratch": "for the servers' data",
        "out": "for the results",
    }
    for name, meaning in folders.items():
        parser.add_argument(f"--{name}", type=lambda text: Path(text).absolute(), required=True, help=meaning)
    arguments = parser.parse_args()
    start = arguments.start_at
    for step in arguments.steps:
        Machine(arguments, step, start).run()
        start += step.length_s()


if __name__ == "__main__":
    main()
