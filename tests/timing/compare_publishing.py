"""Times publishing one table from each format, on a cluster of its own: `make time-interfaces`.

The ways take turns. Each figure is the median of the rounds, with the files in the page cache.
"""

import functools
import statistics
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import safetensors.numpy
import torch

import sheaf
from tests.interfaces.support import SHEAF, Cluster, run, running_cluster

DIM, SHARDS, PARQUET_PARTS = 16, 8, 8
ROUNDS = 3
SIZES = [1000, 2_000_000]


def ways_to_publish(cluster: Cluster, folder: Path, rows: int) -> dict[str, Callable[[], object]]:
    random = np.random.default_rng(0)
    ids, vectors = random.integers(0, 2**63, rows), random.random((rows, DIM), np.float32)
    for name in ("npy", "Fortran npy", "safetensors", "HugeCTR", "Parquet"):
        (folder / name / "t").mkdir(parents=True)
    for name, array in (("npy", vectors), ("Fortran npy", np.asfortranarray(vectors))):
        np.save(folder / name / "t/ids.npy", ids)
        np.save(folder / name / "t/vectors.npy", array)
    safetensors.numpy.save_file({"ids": ids, "vectors": vectors}, folder / "safetensors/t/t.safetensors")
    ids.tofile(folder / "HugeCTR/t/key")
    vectors.tofile(folder / "HugeCTR/t/emb_vector")
    lists = pa.FixedSizeListArray.from_arrays(vectors.ravel(), DIM).cast(pa.list_(pa.float32()))
    table, step = pa.table({"id": ids, "vector": lists}), rows // PARQUET_PARTS
    for part in range(PARQUET_PARTS):
        pq.write_table(table.slice(part * step, step), folder / f"Parquet/t/part-{part}.snappy.parquet")
    (folder / "Parquet/t/_SUCCESS").touch()

    command = functools.partial(run, SHEAF, "publish", "--cluster", cluster.folder, "--dim", DIM)
    return {
        **{
            f"sheaf publish, {name}": functools.partial(command, folder / name)
            for name in ("npy", "Fortran npy", "safetensors", "HugeCTR")
        },
        "Python, npy files": lambda: sheaf.publish_files(cluster, folder / "npy"),
        "Python, NumPy": lambda: sheaf.publish(cluster, {"t": (ids, vectors)}),
        "Python, PyTorch": lambda: sheaf.publish(
            cluster, {"t": (torch.from_numpy(ids), torch.from_numpy(vectors))}
        ),
        "Python, Parquet": lambda: sheaf.publish_parquet(cluster, {"t": folder / "Parquet/t"}),
    }


def main() -> None:
    with (
        tempfile.TemporaryDirectory() as folder,
        running_cluster(Path(folder, "cluster"), "--shards", SHARDS, "--routers", 1) as cluster,
    ):
        for rows in SIZES:
            ways = ways_to_publish(cluster, Path(folder, str(rows)), rows)
            times: dict[str, list[float]] = {name: [] for name in ways}
            for _ in range(ROUNDS):
                for name, publish in ways.items():
                    start = time.perf_counter()
                    publish()
                    times[name].append(time.perf_counter() - start)
            print(f"Publishing {rows} rows of {DIM} x float32")
            for name, each in times.items():
                print(f"  {name:28} {statistics.median(each):6.3f} s ({min(each):.3f} to {max(each):.3f})")


if __name__ == "__main__":
    main()
