"""One machine's part in measuring a cluster on separate machines. It needs root, etcd and nft.

Every machine runs the same commands, apart from --me. They agree by the clock alone.

  up           starts the servers; on the publisher's machine it waits until the cluster is whole
  run STEP...  measures, from --start-at. A STEP is a JSON object with the fields of `Step` in step.py.
  down         kills the servers and erases their data

DEPLOYMENT is a JSON file with the fields of `Deployment` in deployment.py. Afterwards, put the machines'
--out folders side by side and give them to report.
"""

import argparse
import contextlib
import functools
import itertools
import json
import math
import os
import subprocess
import sys
import time
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path
from typing import Any

from bench.machines.deployment import REPLICAS, Deployment, Server
from bench.machines.meters import cpu_ms, memory_bytes, read_machine_meters
from bench.machines.servers import Folders, Servers
from bench.machines.step import BARE_LEAD_S, Step
from bench.machines.variant import make_variant

TIME_TO_FORM_S = 90
WATCH_INTERVAL_S = 0.5
BARE_PORT_OFFSET = 1000
BARE_RATE_A_THREAD = 12.5  # requests/s. Each has one request in flight.
BARE_WIDE_FANOUT = 15  # what 20 IDs touch of 30 shards

Job = Callable[[], object]


def ask(folders: Folders, client: Path, *words: object) -> Any:
    """The JSON that a `sheaf` command prints."""
    command = [str(word) for word in (folders.programs / "sheaf", *words, "--cluster", client, "--json")]
    done = subprocess.run(command, capture_output=True, text=True, check=False)
    if done.returncode != 0:
        raise RuntimeError(f"sheaf {words[0]}: {done.stderr[-300:]}")
    return json.loads(done.stdout)


def await_formation(deployment: Deployment, folders: Folders, client: Path) -> None:
    began = time.monotonic()
    wanted = Counter(up=deployment.shards * REPLICAS + len(deployment.having("router")))
    wanted["spare"] = len(deployment.having("spare"))
    states: Counter[str] = Counter()
    while states != wanted:
        if time.monotonic() > began + TIME_TO_FORM_S:
            raise RuntimeError(f"the cluster did not form: {states}")
        time.sleep(WATCH_INTERVAL_S)
        with contextlib.suppress(RuntimeError):
            status = ask(folders, client, "status")
            states = Counter(server["state"] for server in status["nodes"] + status["routers"])
    ask(folders, client, "init", "--if-new")
    print(f"formed in {time.monotonic() - began:.1f} s")


class Run:
    """This machine's part in one step."""

    def __init__(self, deployment: Deployment, me: str, folders: Folders, step: Step, start: float) -> None:
        self._deployment = deployment
        self._me = me
        self._folders = folders
        self._step = step
        self._start = start
        self._servers = Servers(deployment, me, folders)
        self._zone = deployment.rankers().get(me)
        self._client = self._servers.client_file(self._zone)
        self._workload = folders.scratch / "workload"
        self._spec = json.loads((folders.workloads / step.workload / "workload.json").read_text())
        self._versions = [version["dir"] for version in self._spec["versions"]]
        if until := step.holds if step.stream_rows else step.until:
            del self._versions[self._versions.index(until) + 1 :]
        self._seeded = self._spec.get("recipe", {}).get("seeded", False)
        self._drafts = ["--drafts", f"{step.name}-{round(start)}"]
        self._writers = (
            ["--writers", len(deployment.writers), *self._drafts]
            if self._seeded and deployment.writers
            else []
        )
        self._out = folders.out / step.name
        self._children: list[tuple[str, subprocess.Popen[bytes]]] = []  # by role

    def execute(self) -> None:
        self._out.mkdir(parents=True)
        jobs: list[Job] = [self._meter]
        jobs += self._sheaf_jobs() if self._step.sheaf else []
        jobs += self._bare_jobs() if self._step.bare else []
        self._sleep_until(0)
        with ThreadPoolExecutor(len(jobs)) as pool:
            futures = [pool.submit(job) for job in jobs]
            end = self._start + self._step.length_s() - 0.5
            wait(futures, end - time.time())
            for _, child in self._children:
                with contextlib.suppress(subprocess.TimeoutExpired):
                    child.wait(end - time.time())
                child.kill()
                child.wait()
        if self._step.rates:  # A load alone ends at once on the machines that do not write.
            self._save_memory()
        problems = [repr(future.exception()) for future in futures if future.exception()]
        problems += [
            f"a writer ended with {c.returncode}" for r, c in self._children if r == "writer" and c.returncode
        ]
        notes = {"start": self._start, "problems": problems, "ranks": self._zone is not None}
        self._save("step", {"step": vars(self._step), **notes})

    def _sleep_until(self, at_s: float) -> None:
        time.sleep(max(self._start + at_s - time.time(), 0))

    def _save(self, name: str, content: object) -> None:
        (self._out / f"{name}.json").write_text(json.dumps(content))

    def _spawn(self, role: str, *words: object, log: str, **variables: str) -> "subprocess.Popen[bytes]":
        environment = os.environ | variables
        with (self._out / log).open("a") as file:
            child = subprocess.Popen(list(map(str, words)), stdout=file, stderr=file, env=environment)
        self._children.append((role, child))
        return child

    def _cpu_s(self) -> dict[tuple[str, int], float]:
        """By role and process."""
        processes = [(server.role, self._servers.pid(server)) for server in self._servers.mine]
        used = {}
        for role, pid in [*processes, *((role, child.pid) for role, child in self._children)]:
            if pid is not None:
                with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                    used[role, pid] = cpu_ms(Path(f"/proc/{pid}")) / 1000
        return used

    def _save_memory(self) -> None:
        running = [(server, pid) for server in self._servers.mine if (pid := self._servers.pid(server))]
        self._save("memory", [(server.role, memory_bytes(Path(f"/proc/{pid}"))) for server, pid in running])

    def _meter(self) -> None:
        spans = []
        for begin, end in self._step.spans():
            self._sleep_until(begin)
            machine, processes = read_machine_meters(), self._cpu_s()
            self._sleep_until(end)
            roles: dict[str, float] = {}
            for (role, pid), cpu_s in self._cpu_s().items():
                roles[role] = roles.get(role, 0) + cpu_s - processes.get((role, pid), 0)
            spans.append({k: v - machine[k] for k, v in read_machine_meters().items()} | {"roles": roles})
        self._save("meters", spans)

    def _rates_here(self) -> list[float]:
        return [rate / len(self._deployment.rankers()) for rate in self._step.rates]

    def _sheaf_jobs(self) -> Iterator[Job]:
        source = self._folders.workloads / self._step.workload
        step, spec = self._step, self._spec
        if self._me == self._deployment.publisher or self._zone is not None:
            make_variant(
                source,
                self._workload,
                step.deadline_ms,
                step.ids,
                versions=len(self._versions),
                holds=step.holds,
                lanes=step.lanes * self._seeded,
                whole_lanes=step.whole_lanes,
                stream_rows=step.stream_rows,
                stream_every_ms=step.stream_every_ms,
            )
        for part, host in enumerate(self._deployment.writers):
            if host == self._me and self._seeded:
                yield functools.partial(self._write, source, part)
        if self._me == self._deployment.publisher:
            yield self._lead
            if self._step.watch_replication:
                yield self._watch_replication
        elif self._zone is not None and step.rates:
            yield self._follow
        faults = [f for f in spec["faults"] if step.faults and (step.full_run or f["action"] == "pause")]
        mine = [(f, target) for f in faults if (target := self._deployment.target_of(f)).host == self._me]
        for (begin, end), (fault, target) in itertools.product(self._step.spans(), mine):
            for lap in range(begin, end, round(spec["duration_s"])):
                if lap + fault["at_s"] < end:
                    yield functools.partial(self._apply, lap + fault["at_s"], fault, target)
        if self._me in step.lost:
            yield self._get_lost

    def _get_lost(self) -> None:
        for begin, _ in self._step.spans():
            self._sleep_until(begin + self._step.lost_at_s)
            self._servers.lose_all(self._step.lost_for_s)
            self._log_fault(begin + self._step.lost_at_s, "lose", self._me)

    def _log_fault(self, at_s: float, action: str, target: str) -> None:
        with (self._out / "faults.log").open("a") as log:
            print(at_s, action, target, file=log)

    def _apply(self, at_s: float, fault: dict[str, Any], target: Server) -> None:
        self._sleep_until(at_s)
        self._servers.apply(fault, target)
        self._log_fault(at_s, fault["action"], target.name)

    def _write(self, workload: Path, part: int) -> None:
        step, names = self._step, self._versions
        held = names.index(step.holds) + 1
        versions = names[:held] * (step.load_s > 0 and not step.rebalance) + names[held:] * step.full_run
        if versions:
            words = [self._folders.programs / "sheaf-bench", "write", workload, *versions, *self._drafts]
            self._spawn("writer", *words, "--part", part, "--cluster", self._client, log="writer.log")

    def _load(self) -> None:
        layout = ["--lanes", str(self._step.lanes), *["--whole-lanes"] * self._step.whole_lanes]
        if self._step.rebalance:
            ask(self._folders, self._client, "rebalance", *layout)
        elif self._seeded:
            words = [
                self._folders.programs / "sheaf-bench",
                "load",
                self._workload,
                "--no-rebalance",
                *self._writers,
            ]
            if self._spawn("loader", *words, "--cluster", self._client, log="load.log").wait() != 0:
                raise RuntimeError("the load failed, or outlasted the step: see load.log")
        else:
            words = ["publish", self._workload / "v1", "--allow-shrink", *layout]
            ask(self._folders, self._client, *words)

    def _lead(self) -> None:
        if self._step.load_s:
            self._load()
            took_s = time.time() - self._start
            self._save("load", {"took_s": took_s, "versions": ask(self._folders, self._client, "versions")})
            if took_s > self._step.load_s:
                raise RuntimeError("the rankers began before the version was there: raise load_s")
        rates = [rate / self._step.rankers for rate in self._rates_here()]  # of one more ranker
        self._generate("publisher", rates, "--rankers", 1, *self._writers)

    def _follow(self) -> None:
        hosts = list(self._deployment.rankers())
        self._sleep_until(self._step.load_s + self._step.arrival_s * hosts.index(self._me) / len(hosts))
        self._generate("ranker", self._rates_here(), "--follow", "--rankers", self._step.rankers)

    def _generate(self, role: str, rates: list[float], *flags: object) -> None:
        if not rates:
            return
        self._sleep_until(self._step.load_s)
        words = [self._folders.programs / "sheaf-bench", "run", self._workload, "--no-faults", *flags]
        words += ["--cluster", self._client, "--start-at", self._start + self._step.spans()[0][0]]
        words += ["--loaded", ask(self._folders, self._client, "status")["version"]]
        words += [f"--{self._step.path}"] * (self._step.path != "mixed")
        words += ["--breakdown"] * self._step.breakdown
        if self._step.full_run:
            words += ["--rate", rates[0], "--duration", self._step.run_s, "--save", self._out / "part.0"]
        else:
            words += ["--rates", ",".join(map(str, rates)), "--duration", self._step.probe_s]
            words += ["--save", self._out / "part"]
        self._spawn(role, *words, log="bench.log")

    def _watch_replication(self) -> None:
        """Notes the Unix times at which shards began and ceased to lack a replica."""
        changes: list[tuple[float, bool]] = []
        while time.time() < self._start + self._step.length_s() - 2 * WATCH_INTERVAL_S:
            with contextlib.suppress(RuntimeError):
                whole = ask(self._folders, self._client, "status")["under_replicated"] == 0
                if not changes or changes[-1][1] != whole:
                    changes.append((round(time.time(), 1), whole))
            time.sleep(WATCH_INTERVAL_S)
        self._save("replication", changes)

    def _bare_addresses(self, role: str, zone: int) -> list[str]:
        near = [server for server in self._deployment.having(role) if server.zone == zone]
        return [f"{server.host}:{server.port + BARE_PORT_OFFSET}" for server in near]

    def _bare_jobs(self) -> Iterator[Job]:
        """A process stands in for each shard node and router. Calls stay in their zone."""
        for server in self._servers.mine:
            words = [self._folders.programs / "bare", "serve", server.port + BARE_PORT_OFFSET]
            if server.role == "router":
                wide = self._bare_addresses("shard", server.zone)[-self._step.bare_wide_shards :]
                words += [BARE_WIDE_FANOUT, *wide]
            if server.role in ("shard", "router"):
                yield functools.partial(self._spawn, f"bare {server.role}", *words, log="bare.log")
        if self._zone is not None:
            yield functools.partial(self._ask_bare, self._zone)

    def _ask_bare(self, zone: int) -> None:
        laned = self._bare_addresses("shard", zone)[: -self._step.bare_wide_shards]
        targets = [len(laned) // self._step.bare_lanes, *laned]
        routers = self._bare_addresses("router", zone)
        router = routers[self._deployment.zones[zone].ranker.index(self._me) % len(routers)]
        variables = {"IDS": str(self._step.bare_ids)} | (
            {"ROUTER": router} if self._step.bare_routers else {}
        )
        for probe, ((begin, end), rate) in enumerate(
            zip(self._step.spans(), self._rates_here(), strict=True)
        ):
            self._sleep_until(begin - BARE_LEAD_S)
            threads = math.ceil(rate / BARE_RATE_A_THREAD)
            words = [self._folders.programs / "bare", "ask", threads, rate, end - begin, *targets]
            self._spawn("bare ranker", *words, log=f"latencies.{probe}", **variables)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("deployment", type=lambda text: Deployment.read(Path(text)), metavar="DEPLOYMENT")
    parser.add_argument("command", choices=["up", "run", "down"])
    parser.add_argument("steps", nargs="*", type=lambda text: Step(**json.loads(text)), metavar="STEP")
    parser.add_argument("--me", required=True, help="this machine's name in DEPLOYMENT")
    parser.add_argument("--start-at", type=float, help="a Unix time, for `run`")
    folders = {
        "programs": "has sheaf, sheaf-bench and bare",
        "certs": "from `sheaf certs`, with a --host for each control machine",
        "workloads": "has folders from `sheaf-bench generate`; servers need only their workload.json",
        "scratch": "for the servers' data and logs",
        "out": "for the results",
    }
    for name, meaning in folders.items():
        parser.add_argument(
            f"--{name}", type=lambda text: Path(text).absolute(), default=name, help=f"{meaning} (./{name})"
        )
    arguments = parser.parse_intermixed_args()
    if arguments.command == "run" and arguments.start_at is None:
        parser.error("`run` needs --start-at")
    return arguments


def main() -> None:
    arguments = parse_arguments()
    deployment, me = arguments.deployment, arguments.me
    folders = Folders(**{name: getattr(arguments, name) for name in Folders.__annotations__})
    folders.scratch.mkdir(parents=True, exist_ok=True)
    servers = Servers(deployment, me, folders)
    if arguments.command == "up":
        servers.start_all()
        client = servers.client_file(None)
        if me == deployment.publisher:
            await_formation(deployment, folders, client)
    elif arguments.command == "down":
        servers.stop_all()
    else:
        start = arguments.start_at
        if start < time.time():
            print(f"--start-at was {time.time() - start:.0f} s ago", file=sys.stderr)
        for step in arguments.steps:
            Run(deployment, me, folders, step, start).execute()
            start += step.length_s()


if __name__ == "__main__":
    main()
