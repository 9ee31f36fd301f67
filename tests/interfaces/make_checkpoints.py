"""Writes checkpoints.tar.xz with real PyTorch, so that test_checkpoints.py needs none.

Each whole table is `rows_of(...)`, which the tests compute too. Usage: python make_checkpoints.py
"""

import argparse
import os
import tarfile
import tempfile
from pathlib import Path
from typing import Any

import numpy as np
import torch
import torch.distributed as dist
import torch.distributed.checkpoint as dcp
from torch.distributed._shard.sharded_tensor import Shard as LocalShard
from torch.distributed._shard.sharded_tensor import ShardedTensor
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.tensor import Replicate, Shard, distribute_tensor

RANKS = 4


def rows_of(rows: int = 101, dim: int = 6) -> torch.Tensor:
    return torch.arange(rows * dim, dtype=torch.float32).reshape(rows, dim)


IDS = torch.arange(101) * -7


class RunsACommand:
    def __reduce__(self) -> Any:
        return os.mkdir, ("ran",)


def save_files(out: Path) -> None:
    model = torch.nn.ModuleDict(
        {"user": torch.nn.Embedding.from_pretrained(rows_of(), freeze=False), "top": torch.nn.Linear(6, 1)}
    )
    optimizer = torch.optim.Adam(model.parameters(), lr=0)
    model["top"](model["user"](torch.tensor([1]))).sum().backward()
    optimizer.step()
    state = model.state_dict()
    storage = torch.cat([torch.ones(5), rows_of().flatten(), torch.ones(3)])
    files: dict[str, Any] = {
        "training": {
            "epoch": 3,
            "loss": np.float64(0.5),
            "model": state,
            "optimizer": optimizer.state_dict(),
            "args": argparse.Namespace(dim=6, layers=[8, 4], name="x"),
        },
        "views": {
            "inside": storage[5:-3].view(101, 6),
            "narrowed": torch.cat([torch.ones(101, 1), rows_of(), torch.ones(101, 2)], 1)[:, 1:7],
            "transposed": rows_of().T.contiguous().T,
            "parameter": model["user"].weight,
            "tied": model["user"].weight,
        },
        "keyed": {"user.weight": rows_of().bfloat16(), "user.ids": torch.stack([IDS, IDS], 1).int()[:, 1]},
        "user": rows_of(),
        "stepped": {"user": rows_of(101, 12)[:, ::2]},
        "with_map": {"model": state, "extra": {"lookup": {f"u{row}": row for row in range(101)}}},
        "with_groups": {"model": state, "groups": {f"g{k}": IDS[k::8].tolist() for k in range(8)}},
        "with_list": {"user.weight": rows_of(), "user.ids": IDS.tolist()},
        "with_array": {"model": state, "classes": IDS.numpy()},
        "with_offset": {"model": state, "row_offset": 101},
        "with_command": {"model": state, "hook": RunsACommand()},
        "module": model,
    }
    for name, value in files.items():
        (out / name).mkdir()
        torch.save(value, out / name / f"{name}.pt", pickle_protocol=4 if name == "views" else 2)
    (out / "legacy").mkdir()
    torch.save(state, out / "legacy" / "model.pt", _use_new_zipfile_serialization=False)


def save_on_rank(rank: int, out: Path, meeting: str) -> None:
    dist.init_process_group("gloo", f"file://{meeting}", rank=rank, world_size=RANKS)
    line, square = init_device_mesh("cpu", (RANKS,)), init_device_mesh("cpu", (2, 2))
    # As TorchRec shards a table: uneven, and not in the order of the ranks.
    row, column, rows, columns = [(60, 0, 41, 6), (0, 2, 60, 4), (25, 0, 35, 2), (0, 0, 25, 2)][rank]
    piece = rows_of()[row : row + rows, column : column + columns].contiguous()
    model = {
        "by_row.weight": distribute_tensor(rows_of(), line, [Shard(0)]),
        "by_column.weight": distribute_tensor(rows_of(), line, [Shard(1)]),
        "grid.weight": distribute_tensor(rows_of(), square, [Shard(1), Shard(0)]),
        "copied.weight": distribute_tensor(rows_of(), square, [Replicate(), Shard(0)]),
        "keyed.weight": distribute_tensor(rows_of(), line, [Shard(1)]),
        "keyed.ids": distribute_tensor(IDS.int(), line, [Shard(0)]),
        "ebc.embedding_bags.uneven.weight": ShardedTensor._init_from_local_shards(
            [LocalShard.from_tensor_and_offsets(piece, [row, column], rank)], 101, 6
        ),
        "top.bias": torch.ones(3),
    }
    dcp.save({"model": model, "step": 9}, checkpoint_id=out / "distributed")
    dcp.save({"user": rows_of(), "names": list(map(str, range(101)))}, checkpoint_id=out / "distributed_list")
    if rank == 0:
        (out / "one_rank").mkdir()
        torch.save({"user.weight": model["by_row.weight"]}, out / "one_rank" / "model.pt")
    dist.destroy_process_group()


def main() -> None:
    os.environ["GLOO_SOCKET_IFNAME"] = "lo"
    archive = Path(__file__).resolve().with_name("checkpoints.tar.xz")
    with tempfile.TemporaryDirectory() as scratch:
        os.chdir(scratch)
        out = Path("checkpoints")
        out.mkdir()
        save_files(out)
        torch.multiprocessing.spawn(save_on_rank, (out, f"{scratch}/meeting"), RANKS)
        with tarfile.open(archive, "w:xz") as tar:
            tar.add(out)


if __name__ == "__main__":
    main()
