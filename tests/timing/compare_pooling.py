"""Times Sheaf's pooling and dequantising against PyTorch's operators, on one thread and the same rows.

    python -m tests.timing.compare_pooling [PROGRAM]

The rows are one large answer's, in random order. PyTorch is not charged for the cost of an empty call.
"""

import functools
import itertools
import statistics
import subprocess
import sys
import time
from collections.abc import Callable

import torch

ROWS = 4000
ROUNDS = 3
OPERATORS = {"int8_rowwise": "embedding_bag_byte", "int4_rowwise": "embedding_bag_4bit"}
# The IDs in a bag, or 0 to dequantise; and whether they have weights.
JOBS = [(0, False), (1, False), (10, False), (10, True), (100, False)]


def rows_of(dtype: str, dim: int) -> torch.Tensor:
    values = torch.randn(ROWS, dim)
    if dtype in OPERATORS:
        values = getattr(torch.ops.quantized, f"{OPERATORS[dtype]}_prepack")(values)
    return values.half() if dtype == "float16" else values


def operator(dtype: str, rows: torch.Tensor, count: int, bag: int, weighted: bool) -> Callable[[], object]:
    if bag == 0 and dtype not in OPERATORS:
        return functools.partial(torch.Tensor.float, rows[:count])
    if bag == 0:
        return functools.partial(getattr(torch.ops.quantized, f"{OPERATORS[dtype]}_unpack"), rows[:count])
    pool = (
        getattr(torch.ops.quantized, f"{OPERATORS[dtype]}_rowwise_offsets")
        if dtype in OPERATORS
        else torch.embedding_bag
    )
    weights = torch.full([count], 0.5, dtype=torch.float32 if dtype in OPERATORS else rows.dtype)
    return functools.partial(
        pool,
        rows,
        torch.randperm(count),
        torch.arange(0, count, bag),
        per_sample_weights=weights if weighted else None,
    )


def nanoseconds(call: Callable[[], object]) -> float:
    call()
    start, calls = time.thread_time_ns(), 0
    while (elapsed := time.thread_time_ns() - start) < 100_000_000:
        call()
        calls += 1
    return elapsed / calls


def summary(times: list[float]) -> str:
    return f"{statistics.median(times):.1f} ({max(times):.1f})"


def main(program: str = "build/release/tests/timing/time_pooling") -> None:
    torch.set_num_threads(1)
    print("CPU ns a row, Sheaf / PyTorch: median (worst)")
    print("rows | dequantised | bags of 1 | of 10 | of 10, weighted | of 100")
    for dtype, dim in itertools.product(["float16", *OPERATORS], [32, 64, 128]):
        rows, cells = rows_of(dtype, dim), []
        for bag, weighted in JOBS:
            command = [program, dtype, str(dim), str(bag), str(int(weighted))]
            whole, empty = (operator(dtype, rows, count, bag, weighted) for count in (ROWS, 0))
            ours, theirs = [], []
            for _ in range(ROUNDS):
                ours.append(float(subprocess.check_output(command, input=rows.numpy().tobytes())))
                theirs.append((nanoseconds(whole) - nanoseconds(empty)) / ROWS)
            cells.append(f"{summary(ours)} / {summary(theirs)}")
        print(f"{dim} x {dtype}", *cells, sep=" | ", flush=True)


if __name__ == "__main__":
    main(*sys.argv[1:])
