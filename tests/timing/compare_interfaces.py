"""Times one lookup at a time through each interface, on a cluster of its own: `make time-interfaces`.

The interfaces take turns, round after round, so that a busy machine slows them all. Each figure is the median
of the rounds. A Python lookup includes taking the array of every table from its result. The PyTorch
operator also widens the rows to float32.
"""

import argparse
import asyncio
import collections
import contextlib
import ctypes
import inspect
import resource
import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np
import torch
from numpy.typing import NDArray

import sheaf
import sheaf.torch
from tests.interfaces.grpc_caller import Caller, load_messages
from tests.interfaces.languages import build_go, build_java
from tests.interfaces.support import BUILD, DEADLINE_MS, SHEAF, Cluster, run, running_cluster

TABLES, ROWS, DIM, SHARDS = 40, 50_000, 32, 8
ROUNDS = 21
DISTINCT_REQUESTS = 50
# By IDs: tables, IDs a table, and lookups a round.
SIZES = {40: (4, 10, 300), 4000: (40, 100, 100), 100_000: (40, 2500, 20)}

Times = tuple[float, float]  # the median lookup and the caller's CPU time for each, in microseconds


async def time_lookups(look_up: Callable[[int], Any], lookups: int) -> Times:
    asynchronous = inspect.iscoroutinefunction(look_up)
    for count in (lookups // 10, lookups):  # The first pass warms up.
        times = []
        cpu_before = time.process_time()
        for i in range(count):
            start = time.perf_counter()
            if asynchronous:
                await look_up(i % DISTINCT_REQUESTS)
            else:
                look_up(i % DISTINCT_REQUESTS)
            times.append(time.perf_counter() - start)
        cpu_s = time.process_time() - cpu_before
    return statistics.median(times) * 1e6, cpu_s / lookups * 1e6


def python_interfaces(
    cluster: Cluster, client: sheaf.Client, caller: Caller, ids: NDArray[np.int64]
) -> dict[str, Callable[[int], Any]]:
    names = [f"t{i}" for i in range(ids.shape[1])]
    lengths = np.full(len(names), ids.shape[2])
    dicts = [dict(zip(names, request, strict=True)) for request in ids]
    tensors = [{name: torch.from_numpy(some) for name, some in request.items()} for request in dicts]
    jagged = [sheaf.Jagged(names, request.ravel(), lengths) for request in ids]
    messages = [caller.request(*request.items(), min_version=0) for request in dicts]
    sparse = sheaf.torch.Embeddings(cluster, {name: (name, None) for name in names}, deadline_ms=DEADLINE_MS)
    inputs = [(torch.from_numpy(request.ravel()), torch.from_numpy(lengths)) for request in ids]

    def by_dict(i: int) -> Any:
        return list(client.lookup(dicts[i], deadline_ms=DEADLINE_MS).values())

    def by_jagged(i: int) -> Any:
        return list(client.lookup(jagged[i], deadline_ms=DEADLINE_MS).values())

    def by_name(i: int) -> Any:
        result = client.lookup(dicts[i], deadline_ms=DEADLINE_MS)
        return [result[name] for name in names]

    def by_tensors(i: int) -> Any:
        result = client.lookup(tensors[i], deadline_ms=DEADLINE_MS)
        return [result.tensor(name) for name in names]

    def by_all_tensors(i: int) -> Any:
        return client.lookup(tensors[i], deadline_ms=DEADLINE_MS).tensors()

    async def by_asyncio(i: int) -> Any:
        return list((await client.lookup_async(dicts[i], deadline_ms=DEADLINE_MS)).values())

    def by_operator(i: int) -> Any:
        return list(sparse(*inputs[i]).embeddings.values())

    def by_grpc(i: int) -> Any:
        return [np.frombuffer(table.rows, np.float16) for table in caller.send(messages[i]).tables]

    return {
        "Python, dict": by_dict,
        "Python, jagged": by_jagged,
        "Python, by name": by_name,
        "Python, asyncio": by_asyncio,
        "Python, tensor": by_tensors,
        "Python, tensors": by_all_tensors,
        "PyTorch operator": by_operator,
        "gRPC, grpcio": by_grpc,
    }


def time_program(*command: object) -> Times:
    """One whole run, from starting the process."""
    before, start = resource.getrusage(resource.RUSAGE_CHILDREN), time.perf_counter()
    run(*command)
    elapsed, after = time.perf_counter() - start, resource.getrusage(resource.RUSAGE_CHILDREN)
    return elapsed * 1e6, (after.ru_utime + after.ru_stime - before.ru_utime - before.ru_stime) * 1e6


def cpu_time_s(pid: int) -> float:
    clock = ctypes.c_int()
    assert ctypes.CDLL(None).clock_getcpuclockid(pid, ctypes.byref(clock)) == 0
    return time.clock_gettime(clock.value)


def time_round(program: subprocess.Popen[str], lookups: int) -> Times:
    """The program lives through all rounds, as Python's client does, and as a JIT compiler needs."""
    assert program.stdout is not None
    for count in (lookups // 10, lookups):  # The first pass warms up.
        cpu_before = cpu_time_s(program.pid)
        print(count, file=program.stdin, flush=True)
        median = float(program.stdout.readline())
    return median, (cpu_time_s(program.pid) - cpu_before) / lookups * 1e6


def build_programs(folder: Path) -> dict[str, list[object]]:
    native: list[object] = [BUILD / "tests/timing/time_lookups"]
    java = build_java(Path(__file__).with_name("TimeLookups.java"), folder)
    go = build_go(Path(__file__).with_name("time_lookups.go"), folder)
    return {"C++": native, "C": native, "Java": java, "Java, futures": java, "Go": go}


def compare(
    cluster: Cluster,
    caller: Caller,
    commands: dict[str, list[object]],
    tables: int,
    ids_per_table: int,
    lookups: int,
) -> None:
    ids = np.random.default_rng(0).integers(0, ROWS, (DISTINCT_REQUESTS, tables, ids_per_table))
    ids_file = cluster.folder.parent / "ids"
    ids.tofile(ids_file)
    arguments = []
    for table, some in enumerate(ids[0]):
        np.savetxt(f"{ids_file}-{table}", some, "%d")
        arguments.append(f"t{table}=@{ids_file}-{table}")
    rounds: dict[str, list[Times]] = collections.defaultdict(list)
    with sheaf.Client(cluster) as client, contextlib.ExitStack() as running:
        interfaces = python_interfaces(cluster, client, caller, ids)
        programs = {}
        for name, command in commands.items():
            words = [str(word) for word in (*command, name, cluster.folder, ids_file, tables, ids_per_table)]
            programs[name] = running.enter_context(
                subprocess.Popen(words, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
            )
        for _ in range(ROUNDS):
            for name, program in programs.items():
                rounds[name].append(time_round(program, lookups))
            for name, look_up in interfaces.items():
                rounds[name].append(asyncio.run(time_lookups(look_up, lookups)))
            rounds["sheaf lookup"].append(
                time_program(SHEAF, "lookup", "--cluster", cluster.folder, "--json", *arguments)
            )

    print(f"{tables * ids_per_table} IDs in {tables} tables: time, then CPU time, each also over C++'s")
    for name, times in rounds.items():
        ratios = np.array(times) / np.array(rounds["C++"])
        cells = (
            f"{middle:8.0f} us {np.median(each):6.2f}x ({each.min():.2f}-{each.max():.2f})"
            for middle, each in zip(np.median(times, axis=0), ratios.T, strict=True)
        )
        print(f"  {name:16}", *cells, flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--ids", type=int, nargs="+", choices=SIZES, default=SIZES, help="in a lookup")
    sizes = [SIZES[ids] for ids in parser.parse_args().ids]
    with (
        tempfile.TemporaryDirectory() as folder,
        running_cluster(Path(folder, "cluster"), "--shards", SHARDS, "--routers", 1) as cluster,
    ):
        vectors = np.random.default_rng(0).random((ROWS, DIM)).astype(np.float16)
        sheaf.publish(cluster, {f"t{i}": vectors for i in range(TABLES)})
        caller = Caller(cluster, load_messages(Path(folder)), cluster.certificate("reader"))
        commands = build_programs(Path(folder))
        for size in sizes:
            compare(cluster, caller, commands, *size)


if __name__ == "__main__":
    main()
