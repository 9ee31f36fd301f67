"""Whole outputs as trainers leave them: each is published with the right rows, or refused for its cause.

"TABLE" in a name stands for the table of the test.
"""

import hashlib
import io
import json
import os
import pickle
import shlex
import shutil
import subprocess
import zlib
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import Any

import ml_dtypes
import numpy as np
import pytest
import safetensors.numpy
import safetensors.torch
import torch

import sheaf as package
from tests.interfaces.support import PATIENCE_S, SHEAF, Cluster
from tests.interfaces.test_trainer_files import random_bits, refusal, served, sheaf

ROWS = 80
VECTORS = random_bits(ROWS, 4, np.float32)
CODES = random_bits(ROWS, 4, np.uint8)
BITS = random_bits(ROWS, 4, ml_dtypes.bfloat16)
SCALES = random_bits(ROWS, 1, np.float16)
IDS = np.arange(ROWS)[::-1] * 7 + 1000
ROW_OF = {int(each): row for row, each in enumerate(IDS)}
KEYED = {"TABLE/ids.npy": IDS, "TABLE/vectors.npy": VECTORS}
NUMBERED = {"TABLE/vectors.npy": VECTORS}
WEIGHTS = {"top.weight": VECTORS[:2], "top.bias": VECTORS[0]}
DENSE = WEIGHTS | {"norm.num_batches_tracked": np.array(9)}
MODEL = {"model.safetensors": {"TABLE.weight": VECTORS} | DENSE}
PLAIN_MODEL = {"model.safetensors": {"TABLE.weight": VECTORS} | WEIGHTS}  # It needs no --skip.
CONFIG = {"architectures": ["TwoTower"], "layers": [512, 256], "id2label": {"0": "no"}, "pad_token_id": 0}
FEW = {"TABLE/vectors.npy": VECTORS[:3]}
ARRAY = {"a.npy": VECTORS}
CHOOSE = "--table TABLE"
FIRST, SECOND = "model-00001-of-00002.safetensors", "model-00002-of-00002.safetensors"
INDEX = "model.safetensors.index.json"


@pytest.fixture
def table(request: pytest.FixtureRequest) -> str:
    """Has none of the words of the test's name, which could cause a refusal by themselves."""
    return f"t{zlib.crc32(request.node.name.encode())}"


@dataclass
class Output:
    files: dict[str, Any]
    flags: str = ""
    says: str = ""  # on standard error
    path: str = "."
    rows: Any = field(default_factory=lambda: VECTORS)
    keyed: bool = False
    needs: str = ""  # Further flags, without which it is refused, and which the refusal ends with.

    def write(self, folder: Path, table: str) -> list[object]:
        """Returns the command's arguments."""
        for name, content in self.files.items():
            write_file(folder / name.replace("TABLE", table), content, table)
        flags = shlex.split(f"{self.flags} {self.needs}".replace("TABLE", table))
        return [*flags, folder / self.path.replace("TABLE", table)]


def write_file(file: Path, content: Any, table: str) -> None:
    file.parent.mkdir(parents=True, exist_ok=True)
    if isinstance(content, bytes):
        file.write_bytes(content)
    elif file.suffix == ".json":
        file.write_text(json.dumps(content).replace("TABLE", table))
    elif file.suffix == ".npy":
        np.save(file, content)
    elif isinstance(content, dict):
        tensors = {name.replace("TABLE", table): array for name, array in content.items()}
        notes = json.loads(json.dumps(tensors.pop("notes", None)).replace("TABLE", table))
        if file.suffix == ".npz":
            np.savez(file, **tensors)
        elif file.suffix == ".pt":
            torch.save(
                {
                    name: torch.tensor(each) if isinstance(each, np.ndarray) else each
                    for name, each in tensors.items()
                },
                file,
            )
        else:
            safetensors.numpy.save_file({name: each.copy() for name, each in tensors.items()}, file, notes)
    else:
        np.savetxt(file, content, "%d")


def sharding(row: int, column: int) -> dict[str, str]:
    return {"DCP_SHARDING_INFO": json.dumps({"TABLE.weight": {"saved_offsets": [row, column]}})}


def from_rank_zero(total_size: int) -> dict[str, Any]:
    file = "model-00001-of-00001.safetensors"
    index = {"metadata": {"total_size": total_size}, "weight_map": {"TABLE.weight": file}}
    return {file: {"TABLE.weight": VECTORS, "notes": sharding(0, 0)}, INDEX: index}


def with_attribute(**attributes: Any) -> torch.Tensor:
    tensor = torch.nn.Parameter(torch.tensor(VECTORS))
    vars(tensor).update(attributes)
    return tensor


def digest(array: Any, algorithm: str = "sha256") -> bytes:
    np.save(saved := io.BytesIO(), array)
    return hashlib.new(algorithm, saved.getvalue()).hexdigest().encode()


def one_of(file: str, path: str, numbers: tuple[int, ...] = (0, 1), says: str = "") -> Output:
    """The file is saved for each number, and the path has the last."""
    rows = VECTORS if file.endswith(".npy") else {"TABLE.weight": VECTORS}
    return Output({file.format(n): rows for n in numbers}, CHOOSE, says, path.format(numbers[-1]))


def in_ranks(*folders: str) -> dict[str, Any]:
    """Each rank's files, as "ids-0 vectors-0", which hold that half of the table."""
    arrays = {"ids": IDS, "vectors": VECTORS, "deleted": IDS + 1}
    return {
        f"TABLE/rank-{rank}-of-{len(folders)}/{kind}-{half}-of-2.npy": np.split(arrays[kind], 2)[int(half)]
        for rank, names in enumerate(folders)
        for kind, half in (name.split("-") for name in names.split())
    }


PUBLISHED = {
    "ranks with copies of the parts": Output(
        in_ranks(*["ids-0 vectors-0", "ids-1 vectors-1"] * 2), keyed=True
    ),
    **{
        f"one of several models like {name}": one_of(f"{name}/m.npz", f"{name}/m.npz", numbers)
        for name, numbers in {
            "rank{}": (8, 16),
            "lora_rank{}": (1, 4, 2),
            "pagerank{}": (0, 1),
            "rank_{}": (20270107, 20270108),
            "rank_{}-01-01": (2026, 2027),
            "part={}": (2027010812, 2027010813),
            "run{0}_rank{0}": (0, 1),
            "rank_{}d": (1, 2),
            "ctr-rank-{0}.{0}.3": (0, 1),
            "rank0.step{}": (0, 1),
            "epoch-{}-of-2": (1, 2),
            "fold_{}_of_2": (0, 1),
        }.items()
    },
    "a model's files that are named for sizes": Output(
        {"model_64.npz": {"TABLE.weight": VECTORS}, "model_128.npz": WEIGHTS}, CHOOSE
    ),
    "sizes in the names of a part's files": Output(
        {
            f"TABLE/rank-{n}-of-2/{name}.npy": np.split(array, 2)[n]
            for n in range(2)
            for name, array in {f"ids-{n}": IDS, "vectors_128": VECTORS}.items()
        },
        keyed=True,
    ),
    "a model's files that count from 1": Output(
        {"model-1.npz": {"TABLE.weight": VECTORS}, "model-2.npz": WEIGHTS}, CHOOSE
    ),
    **{
        f"two totals like {name}": Output(
            {f"TABLE/{name.format(n)}.npz": {"vectors": half} for n, half in enumerate(np.split(VECTORS, 2))}
        )
        for name in ("fold-1-of-5-part-{}-of-2", "rank-{0}-of-2/rank-{0}-of-2-part-0-of-1")
    },
    "a model that only one rank saves": Output(
        {"rank0/m.npz": {"TABLE.weight": VECTORS}, "rank1/rng.npz": {"state": IDS}}, path="rank0/m.npz"
    ),
    "a whole checkpoint that is saved by each rank": replace(
        one_of("rank{}/m.npz", "rank{}/m.npz"), needs="--skip rank1:count"
    ),
    "counted files in other ranks' folders": Output(
        {
            f"TABLE/rank-{rank}-of-3/vectors-{n}-of-3.npy": VECTORS[30 * rank :][:30]
            for rank, n in enumerate((0, 2, 1))
        }
        | {f"TABLE/rank-{rank}-of-3/ids.npy": IDS[30 * rank :][:30] for rank in range(3)},
        keyed=True,
    ),
    "counted parts in two formats": Output(
        {
            "TABLE/part-0-of-2/vectors-0-of-2.npy": VECTORS[:30],
            "TABLE/part-1-of-2/rows.npz": {"vectors": VECTORS[30:]},
        }
    ),
    "one of the ranks' whole copies": Output(
        {"rank0.npy": VECTORS, "rank1.npy": VECTORS}, CHOOSE, path="rank0.npy", needs="--skip rank0.npy:count"
    ),
    "right checksums in every form": Output(
        ARRAY
        | {"SHA256SUMS": b"# made today\n%s *out/a.npy\r\n%s  README.md\n" % (digest(VECTORS), digest(IDS))}
        | {
            "a.npy.md5": digest(VECTORS, "md5"),
            "SHA512SUMS": b"SHA512 (a.npy) = " + digest(VECTORS, "sha512"),
        },
        CHOOSE,
        path="a.npy",
    ),
    "a skipped checksum": Output(NUMBERED | {"TABLE/vectors.npy.sha256": digest(IDS)}, "--skip *.sha256"),
    "a Transformers checkpoint": Output(
        MODEL
        | {"config.json": CONFIG, "README.md": b"#", ".gitattributes": b"*", "pytorch_model.bin": b"PK"}
        | {name: b"PK" for name in ("optimizer.pt", "scheduler.pt", "rng_state_0.pth", "training_args.bin")},
        CHOOSE,
        "config.json",
        needs="--numbered",
    ),
    "settings, metrics and logs": Output(
        NUMBERED
        | {"TABLE/meta.json": {"epoch": 1, "version": 2}, "hparams.yaml": b"lr: 0.1\nlayers:\n- 512\n- 256\n"}
        | {"metrics.json": b'{"loss": NaN}', "train.log": b"step 1", "events.out.tfevents.1.host": b"\0"},
        says="numbered from 0",
        needs="--numbered",
    ),
    "the same beside a table with IDs": Output(
        KEYED
        | {"TABLE/meta.json": {"epoch": 1}, "config.json": CONFIG, "train.log": b"1", "optimizer.pt": b"PK"},
        says="train.log",
        keyed=True,
    ),
    "a trainer's counters, and lists of other lengths": Output(
        {
            "m.pt": {
                "TABLE.weight": VECTORS,
                "epoch": 3,
                "position_ids": np.arange(512)[None],
                "params": [0, 1],
            }
            | DENSE
        },
        CHOOSE,
    ),
    "markers, a README and a licence": Output(
        NUMBERED | {"README.md": b"#", "LICENSE": b"", "_SUCCESS": b""}
    ),
    "a table among dense weights": Output({"m.safetensors": {"TABLE.weight": VECTORS} | WEIGHTS}, CHOOSE),
    "a table beside others with their own IDs": Output(
        NUMBERED
        | {"a/vectors.npy": VECTORS[:9], "a/ids.npy": IDS[:9], "a/train.log": b""}
        | {"m.safetensors": {"b.weight": CODES[:7], "b.ids": IDS[:7]}},
        CHOOSE,
    ),
    "a note in the header": Output(
        {"m.safetensors": {"TABLE": VECTORS, "notes": {"format": "pt", "step": "900"}}},
    ),
    "an object in an archive": Output(
        {"m.npz": {"TABLE": VECTORS, "config": {"lr": 0.1}}}, CHOOSE, needs="--skip config"
    ),
    "a table's own folder of parts": Output(
        {f"TABLE/part-{n}-of-2/vectors.npy": rows for n, rows in enumerate(np.split(VECTORS, 2))},
        CHOOSE,
        path="TABLE",
    ),
    "PyTorch files in the folders of parts": Output(
        {f"TABLE/part-{n}-of-2/rows.pt": {"vectors": VECTORS[n::2], "ids": IDS[n::2]} for n in range(2)},
        keyed=True,
    ),
    "files of parts": Output(
        {
            f"TABLE/{name}-{n}-of-2.npy": each[n::2]
            for name, each in (("ids", IDS), ("vectors", VECTORS))
            for n in range(2)
        },
        keyed=True,
    ),
    "a buffer": Output({"m.pt": {"TABLE.weight": torch.nn.Buffer(torch.tensor(VECTORS))}}),
    "Hadoop's markers": Output(KEYED | {"TABLE/.ids.npy.crc": b"crc", "_SUCCESS": b""}, keyed=True),
    "a folder of logs beside a chosen table": Output(
        MODEL | {"runs/a/events.out.tfevents.1": b""},
        CHOOSE,
        "runs",
    ),
    "another table's IDs": Output(
        NUMBERED | {"other/vectors.npy": VECTORS, "other/ids.npy": IDS, "other_ids.csv": IDS},
        CHOOSE,
        "other_ids.csv",
        needs="--numbered",
    ),
    "anything beside a chosen table with IDs": Output(
        KEYED | {"train.csv": IDS}, CHOOSE, "train.csv", keyed=True
    ),
    "tables that are named for IDs": Output(
        {
            "m.safetensors": {
                f"{name}_id.{key}": each
                for name in ("user", "item")
                for key, each in (("weight", VECTORS), ("momentum1", VECTORS[:, 0]))
            }
        }
        | {"item_id_map.json": ROW_OF},
        "--table TABLE=user_id",
        needs="--numbered",
    ),
    "a skipped vocabulary": Output(
        MODEL | {"vocab.json": {"a": 0, "b": 1}}, f"{CHOOSE} --skip vocab.* --skip norm.*", "vocab.json"
    ),
    "one array among others": Output(
        {"a.npy": VECTORS, "b.npy": CODES, "b_ids.npy": IDS}, CHOOSE, path="a.npy", needs="--numbered"
    ),
    "an archive beside a table's folder": Output(
        {"TABLE.npz": {"ids": IDS, "vectors": VECTORS}, "zTABLE/vectors.npy": CODES}, keyed=True
    ),
    "an indexed checkpoint": Output(
        {FIRST: {"TABLE.ids": IDS}, SECOND: {"TABLE.weight": VECTORS}}
        | {
            INDEX: {"metadata": {"total_size": 1}, "weight_map": {"TABLE.ids": FIRST, "TABLE.weight": SECOND}}
        },
        keyed=True,
    ),
    "a name tied in the index": Output(
        {FIRST: {"a.weight": VECTORS}, SECOND: {"b.weight": CODES}}
        | {
            INDEX: {
                "metadata": {"TABLE.weight": "a.weight"},
                "weight_map": {"a.weight": FIRST, "b.weight": SECOND},
            }
        },
        "--table TABLE=a",
    ),
    "a distributed checkpoint of whole tensors": Output(from_rank_zero(VECTORS.nbytes)),
    "a variant's files": Output(
        {
            name.replace(".safe", ".fp16.safe"): {f"TABLE.{role}": each}
            for name, role, each in ((FIRST, "ids", IDS), (SECOND, "weight", VECTORS))
        },
        keyed=True,
    ),
    "a count that is not of files": Output(
        {"fold_1_of_5_best.npz": {"TABLE": VECTORS}}, needs="--skip fold_1_of_5_best.npz:count"
    ),
    "a note that sounds like an offset": Output(
        {"m.safetensors": {"TABLE": VECTORS, "notes": {"kafka_offset": "9"}}},
        needs="--skip 'kafka_offset:note'",
    ),
    "a rank with one more value": Output(
        {
            f"TABLE-{n}-of-2.npz": {"ids": IDS[n::2], "vectors": VECTORS[n::2]} | more
            for n, more in enumerate([{"step": np.array(9)}, {}])
        },
        CHOOSE,
        keyed=True,
        needs="--skip step",
    ),
    **{
        f"a checkpoint with {kind}": Output(
            {"m.pt": {"TABLE.weight": VECTORS, "TABLE.ids": IDS} | more},
            CHOOSE,
            keyed=True,
            needs=f"--skip {name}",
        )
        for kind, name, more in [
            ("a module", "loss", {"loss": torch.nn.ReLU()}),
            ("two values of one name", "val.loss", {"val.loss": 0.5, "val": {"loss": 0.5}}),
        ]
    },
    "a skipped array beside named tensors": Output(
        {"m.npz": {"TABLE": VECTORS, "other": VECTORS[:9]}, "loss.npy": SCALES}, f"{CHOOSE} --skip loss.npy"
    ),
    "unequal ranges of rows": Output(
        {FIRST: {"TABLE.weight": VECTORS[:41]}, SECOND: {"TABLE.weight": VECTORS[41:]}}
    ),
    "ranks with their IDs": Output(
        {
            name: {"TABLE.weight": VECTORS[rank::2], "TABLE.ids": IDS[rank::2]}
            for rank, name in enumerate((FIRST, SECOND))
        },
        keyed=True,
    ),
    "the model chosen beside its average": Output(
        {
            f"{name}.safetensors": {f"{name}.embedding_bags.TABLE.weight": rows}
            for name, rows in (("ema", -VECTORS), ("model", VECTORS))
        },
        "--table TABLE=model.embedding_bags.TABLE",
    ),
    **{
        f"{ids} beside {vectors}": Output({"TABLE/m.safetensors": {ids: IDS, vectors: VECTORS}}, keyed=True)
        for ids, vectors in (
            ("module.ids", "module.emb.weight"),
            ("_orig_mod.ids", "_orig_mod.TABLE.weight"),
        )
    },
    "vocab.ids beside embedding.weight": Output(
        {"TABLE/m.safetensors": {"vocab.ids": IDS, "embedding.weight": VECTORS}},
        keyed=True,
        needs="--skip vocab.ids:name",
    ),
    "another table's scales and an optimizer's state": Output(
        {
            "m.safetensors": {
                "TABLE.weight": CODES,
                "TABLE.momentum1": SCALES.ravel(),
                "other.weight": CODES,
                "other.weight_scale": SCALES,
                "position_ids": np.arange(512)[None],
            }
        },
        f"{CHOOSE} --numbered",
        rows=CODES,
        needs="--skip other.weight_scale --skip TABLE.momentum1",
    ),
    "codes with their scales chosen too": Output(
        {"m.safetensors": {"TABLE.weight": CODES, "TABLE.weight_scale": SCALES} | WEIGHTS},
        f"{CHOOSE} --table TABLE.weight_scale",
        rows=CODES,
        needs="--skip top.bias",
    ),
    "the same beside a counter": Output(
        {"m.safetensors": {"TABLE.weight": CODES, "TABLE.weight_scale": SCALES} | DENSE},
        f"{CHOOSE} --table TABLE.weight_scale",
        rows=CODES,
        needs="--skip top.bias",
    ),
    "parts whose notes differ": Output(
        {
            f"m-{n}-of-2.safetensors": {
                "TABLE.weight": VECTORS[n::2],
                "TABLE.ids": IDS[n::2],
                "notes": {"run": "monday", "rank": str(n)},
            }
            for n in range(2)
        },
        keyed=True,
        needs="--skip 'rank:note'",
    ),
    "a note that is named like a tensor": Output(
        {"TABLE/m.safetensors": {"vectors": VECTORS, "notes": {"vectors": "9", "TABLE": "me"}}},
    ),
    "a folder that only sounds like a part": Output(
        {"part-0-of-2/TABLE/vectors.npy": VECTORS}, path="part-0-of-2", needs="--skip 'part-0-of-2:count'"
    ),
    "a file that only sounds like one": Output(
        {"rank64.npz": {"TABLE": VECTORS}}, needs="--skip 'rank64.npz:count'"
    ),
    "a value that is named like PATH": Output(
        {"run/m.npz": {"TABLE": CODES, "run": np.array(0.5)}},
        CHOOSE,
        path="run",
        rows=CODES,
        needs="--skip run",
    ),
    "the bits of bfloat16": Output({"TABLE/vectors.npy": BITS.view(np.int16)}, "--dtype bfloat16", rows=BITS),
    "HugeCTR's whole output": Output(
        {"TABLE/key": IDS.tobytes(), "TABLE/emb_vector": VECTORS.tobytes(), "TABLE/slot_id": b"0"}
        | {"_dense_1000.model": b"0", "0_opt_sparse_1000.model": b"0"},
        "--dim 4",
        keyed=True,
    ),
}

KEYED_TENSORS = {"TABLE.weight": VECTORS, "TABLE.ids": IDS}
DELTA = f"{CHOOSE} --delta"
REFUSED = {
    "the first rank's piece": Output(from_rank_zero(2 * VECTORS.nbytes), says="total_size"),
    "the same without its index": Output(
        from_rank_zero(2 * VECTORS.nbytes), says="total_size", path="model-00001-of-00001.safetensors"
    ),
    "a rank without its IDs": Output(
        {"TABLE-0-of-2.npz": {"ids": IDS, "vectors": VECTORS}, "TABLE-1-of-2.npz": {"vectors": VECTORS}},
        says="has no IDs",
    ),
    "another table's delta beside a skipped array": Output(
        {"m.npz": {"item.ids": IDS, "item.weight": VECTORS}, "loss.npy": SCALES},
        f"{DELTA} --skip loss.npy",
        "there is no table",
    ),
    "another table's IDs in a table's folder": Output(
        {"TABLE/m.npz": {"TABLE.weight": VECTORS, "item.ids": IDS}}, says="name the tensor 'ids'"
    ),
    "another table's deletes in a table's folder": Output(
        {"TABLE/m.npz": KEYED_TENSORS | {"item.deleted": IDS[:1] + 1}}, DELTA, "--skip item.deleted"
    ),
    **{
        f"only {name}": Output({name: KEYED_TENSORS}, says="lacks part")
        for name in ("m-1-of-3.fp16.safetensors", "shard_1_of_3_rows.npz", "TABLE/shard_1_of_3_rows.npz")
    },
    "a table's folder of parts' folders": Output(
        {f"part-{n}-of-2/vectors.npy": VECTORS for n in range(2)}, says="name it with --table"
    ),
    "one part's folder": Output({"part-0-of-2/vectors.npy": VECTORS}, CHOOSE, "only one part", "part-0-of-2"),
    "a file in one part's folder": Output(
        {"part-1-of-2/vectors.npy": VECTORS}, CHOOSE, "only one part", "part-1-of-2/vectors.npy"
    ),
    "a table's folder in one part's": Output(
        {"part-1-of-2/TABLE/vectors.npy": VECTORS}, CHOOSE, "only one part", "part-1-of-2/TABLE"
    ),
    "a file in that": Output(
        {"part-1-of-2/TABLE/vectors.npy": VECTORS}, CHOOSE, "only one part", "part-1-of-2/TABLE/vectors.npy"
    ),
    "one of two ranks' folders": Output(
        {f"rank{n}/vectors.npy": VECTORS for n in range(2)}, CHOOSE, "only one part", "rank1"
    ),
    "a file in one of two ranks' folders": Output(
        {f"rank{n}/vectors.npy": VECTORS for n in range(2)}, CHOOSE, "only one part", "rank1/vectors.npy"
    ),
    "a table in one of two ranks' folders": Output(
        {f"rank={n}/TABLE/vectors.npy": VECTORS for n in range(2)}, CHOOSE, "only one part", "rank=1/TABLE"
    ),
    "a rank's folder with a dot": Output(
        {f"model.rank{n}/vectors.npy": VECTORS for n in range(2)}, CHOOSE, "only one part", "model.rank1"
    ),
    "another total inside counted folders": Output(
        {f"TABLE/rank-{n}-of-2/vectors-{n}-of-4.npy": VECTORS for n in range(2)}, says="lacks part 2"
    ),
    "a rank's folder with a suffix": Output(
        {f"rank{n}.ckpt/vectors.npy": VECTORS for n in range(2)}, CHOOSE, "only one part", "rank1.ckpt"
    ),
    **{
        f"{path} of {file}": one_of(file, path, says="only one part")
        for file, path in [
            ("model-{}-of-2/vectors.npy", "model-1-of-2"),
            ("rank{}.step100/vectors.npy", "rank1.step100"),
            ("host{0}_rank{0}/TABLE/vectors.npy", "host1_rank1"),
            ("rank{}.100/m.npz", "rank1.100/m.npz"),
            ("rank{0}_gpu{0}/vectors.npy", "rank1_gpu1"),
            ("rank{}.fp16.safetensors", "rank1.fp16.safetensors"),
            ("rank{}/model.safetensors", "rank1/model.safetensors"),
            ("rank{0}/model_{0}.pt", "rank1/model_1.pt"),
            ("rank{}/TABLE/model.npz", "rank1/TABLE"),
            ("rank{}/TABLE/vectors.npy", "rank1/TABLE/vectors.npy"),
            ("rank={}/out/TABLE/vectors.npy", "rank=1/out"),
            ("part-{}-of-2/TABLE/model.safetensors", "part-1-of-2/TABLE/model.safetensors"),
        ]
    },
    "one of a second machine's ranks": one_of("rank{}/m.npz", "rank{}/m.npz", (8, 9), "only one part"),
    "repeated vectors under whole IDs": Output(
        in_ranks("ids-0 vectors-0", "ids-1 vectors-0"), says="different parts"
    ),
    **{
        f"ids-1{total} beside vectors-0": Output(
            {
                f"TABLE/rank-{n}-of-2/{name}.npy": np.split(array, 2)[n]
                for n in range(2)
                for name, array in {f"ids-{n}{total}": IDS, "vectors-0": VECTORS}.items()
            },
            says="different parts",
        )
        for total in ("", "-of-2")
    },
    "one of thousands of ranks": one_of("rank{}/m.npz", "rank{}/m.npz", (0, 2027), "only one part"),
    "a delta with only some ranks": Output(
        {
            f"TABLE/part-{n}-of-2/rank-{n}-of-3-part-0-of-1.npz": {"ids": IDS + n, "vectors": VECTORS}
            for n in range(2)
        },
        "--delta",
        "lacks part 2",
    ),
    "vectors in each other's folders": Output(
        in_ranks("ids-0 vectors-1", "ids-1 vectors-0"), says="different parts"
    ),
    "repeated vectors without IDs": Output(in_ranks("vectors-0", "vectors-0", "vectors-1"), says="same part"),
    "files and folders in different orders": Output(in_ranks("vectors-1", "vectors-0"), says="another order"),
    "repeated rows beside whole deletes": Output(
        in_ranks("ids-0 vectors-0 deleted-0", "ids-0 vectors-0 deleted-1"), "--delta", "same part"
    ),
    "one of two files with no total": Output(
        {"vectors-0.npy": VECTORS, "vectors-1.npy": VECTORS}, CHOOSE, "only one part", "vectors-1.npy"
    ),
    "a total inside the folder of the only rank that is left": Output(
        {"TABLE/rank0/vectors-0-of-2.npy": VECTORS, "_SUCCESS": b""}, says="lacks part 1"
    ),
    "a lost first rank in PATH": Output({"rank1.npz": KEYED_TENSORS, "_SUCCESS": b""}, says="lacks part 0"),
    "a lost middle rank in PATH": Output(
        {"m-rank0.npz": KEYED_TENSORS, "m-rank2.npz": {"other": VECTORS}}, says="lacks part 1"
    ),
    "an unmet first total": Output(
        {f"TABLE/rank-1-of-2-part-{n}-of-2.npz": {"vectors": VECTORS} for n in range(2)}, says="lacks part 0"
    ),
    "a lost middle file of a model": Output(
        {"model-0.npz": KEYED_TENSORS, "model-2.npz": {"other": VECTORS}}, says="lacks part 1"
    ),
    "checksums that another pattern fits": Output(
        KEYED | {"TABLE/export.log": b"done", "TABLE/export.sha256": f"{0:064}  vectors.npy".encode()},
        "--skip 'export.*'",
        "export.sha256",
    ),
    "one array of several": Output(
        {"a-1-of-3.fp16.npy": VECTORS}, CHOOSE, "only one part", "a-1-of-3.fp16.npy"
    ),
    "a file for each epoch": Output(
        {f"TABLE/epoch_{n}.npz": {"vectors": VECTORS} for n in range(2)} | {"_SUCCESS": b""},
        says="numbers no part",
    ),
    "a part that cannot be read": Output(
        {"m-0-of-2.npz": KEYED_TENSORS, "m-1-of-2.npz": {"TABLE.weight": np.zeros(3, "i8,4f4")}},
        CHOOSE,
        ".weight",
    ),
    "any array that cannot be read": Output(
        {"m.npz": KEYED_TENSORS | {"more": np.zeros(3, "i8,4f4")}}, CHOOSE, "--skip more"
    ),
    "the chosen table as a Python value, beside its average": Output(
        {"m.pt": {"TABLE.weight": VECTORS.tolist() * 9, "ema.TABLE.weight": VECTORS, "ema.TABLE.ids": IDS}},
        CHOOSE,
        ".weight",
    ),
    **{
        f"{kind} whose notes differ": Output(
            {
                name.format(n): {"TABLE.weight": VECTORS[n::2], "TABLE.ids": IDS[n::2], "notes": {"run": run}}
                for n, run in enumerate(["monday", "tuesday"])
            },
            says="--skip 'run:note'",
        )
        for kind, name in {
            "files": "m-{}-of-2.safetensors",
            "folders of parts": "TABLE/part-{}-of-2/m.safetensors",
        }.items()
    },
    "deletes of no table": Output(
        {"m.safetensors": KEYED_TENSORS | {"deleted": IDS[:1]}}, DELTA, "--skip deleted"
    ),
    "deletes in an archive of their own": Output(
        KEYED | {"deleted.npz": {"deleted": IDS[:1]}}, DELTA, "--skip deleted"
    ),
    "deletes under a longer name": Output(
        {"m.npz": KEYED_TENSORS | {"module.TABLE.deleted": IDS[:1]}}, DELTA, "may hold deletes"
    ),
    "deletes in the header": Output(
        {"m.safetensors": KEYED_TENSORS | {"notes": {"gone": "7"}}}, DELTA, "--skip 'gone:note'"
    ),
    "deletes that became floats": Output(
        {"m.npz": KEYED_TENSORS | {"gone": np.array([7.0, 8.0])}}, DELTA, "--skip gone"
    ),
    "deletes as float32": Output(
        {"m.npz": KEYED_TENSORS | {"gone": np.array([7, 8], np.float32)}}, DELTA, "--skip gone"
    ),
    "deletes as scalar tensors": Output(
        {"m.pt": KEYED_TENSORS | {"TABLE.deleted": [*torch.tensor(IDS[:2])]}}, DELTA, ".deleted.*'"
    ),
    "a delta's rows under a longer name": Output(
        {"m.npz": {"module.TABLE.weight": VECTORS, "module.TABLE.ids": IDS, "TABLE.deleted": IDS[:1] + 1}},
        DELTA,
        "--skip module.",
    ),
    "IDs as scalar tensors": Output(
        {"m.pt": {"TABLE.weight": VECTORS, "TABLE.ids": [*torch.tensor(IDS)]}}, CHOOSE, ".ids.*'"
    ),
    "IDs as scalar tensors under any name": Output(
        {"m.pt": {"TABLE.weight": VECTORS, "order": [*torch.tensor(IDS)]}}, CHOOSE, "may hold the IDs"
    ),
    "deletes as scalar tensors under any name": Output(
        {"m.pt": KEYED_TENSORS | {"old": [*torch.tensor(IDS[:2])]}}, DELTA, "--skip 'old.*'"
    ),
    **{
        f"IDs in {kind}": Output(
            {"m.pt": {"TABLE.weight": VECTORS, "order": order}}, CHOOSE, "may hold the IDs"
        )
        for kind, order in {
            "a map": ROW_OF,
            "a list of pairs": list(ROW_OF.items()),
            "a matrix of pairs": np.array(list(ROW_OF.items())),
            "a list for each rank": IDS.reshape(2, -1).tolist(),
            "a set": set(ROW_OF),
        }.items()
    },
    "IDs as Python's floats": Output(
        {"m.pt": {"TABLE": VECTORS, "order": (IDS * 1.0).tolist()}}, CHOOSE, "'order') may hold the IDs"
    ),
    "IDs as a tensor's attribute": Output(
        {"m.pt": {"TABLE": with_attribute(order=torch.tensor(IDS))}}, CHOOSE, ".order"
    ),
    **{
        f"IDs as a column of {kind}": Output(
            {"m.npz": {"TABLE": VECTORS, "order": IDS.astype(kind)[:, None]}},
            CHOOSE,
            "'order') may hold the IDs",
        )
        for kind in ("str", "float64", "float32", "int16")
    },
    "deletes in a map beside whole rows": Output(
        {"m.pt": KEYED_TENSORS | {"TABLE.deleted": {"a": 7}}}, CHOOSE, "piece of a list"
    ),
    "codes without their one factor": Output(
        {"m.pt": {"TABLE": CODES, "TABLE.ids": IDS, "alpha": 0.5}}, CHOOSE, "--skip alpha"
    ),
    "IDs that two tables share": Output(
        {"m.npz": {"TABLE": VECTORS, "b": VECTORS, "b.ids": IDS}}, CHOOSE, "b.ids"
    ),
    "a first row as a scalar": Output(
        {"m.npz": {"TABLE": VECTORS, "first_row": np.array(80)}}, CHOOSE, "first_row"
    ),
    "IDs in the model's other format": Output(
        {"model.safetensors": {"TABLE.weight": VECTORS}, "model.pt": {"TABLE.ids": IDS}},
        says="model.pt",
    ),
    "a part in another format": Output(
        {"m-0-of-2.safetensors": KEYED_TENSORS, "m-0-of-2.pt": KEYED_TENSORS, "m-1-of-2.pt": KEYED_TENSORS},
        CHOOSE,
        "lacks part",
    ),
    "a tied name that describes a table": Output(
        {"m.safetensors": {"TABLE": VECTORS, "notes": {"viewed_table": "TABLE"}}},
        says="--table viewed_table=",
    ),
    "a tied name that may be a slice": Output(
        {"m.safetensors": {"fused.weight": VECTORS, "notes": {"TABLE.weight": "fused.weight"}}},
        CHOOSE,
        "=fused",
    ),
    "a tied name in a table's folder": Output(
        {"TABLE/m.safetensors": {"fused.weight": VECTORS, "notes": {"TABLE.weight": "fused.weight"}}},
        says="slice",
    ),
    "named tensors in the folders of ranks": Output(
        {"rank0/m.safetensors": {"other": VECTORS}, "_SUCCESS": b""}, CHOOSE, "no table"
    ),
    "a few IDs among settings": Output(
        FEW | {"meta.json": {"users": [7, 90, 4]}}, says="meta.json may hold the IDs"
    ),
    "a few IDs in YAML": Output(FEW | {"meta.yaml": b"dim: 4\nusers:\n- 7\n- 90\n- 4\n"}, says="meta.yaml"),
    "a few names in TOML": Output(FEW | {"a.toml": b'users = ["ann", "bo", "cy"]'}, says="a.toml"),
    "a few IDs in a string": Output(FEW | {"meta.json": {"users": "7,90,4"}}, says="meta.json"),
    "a small map among settings": Output(
        FEW | {"TABLE/config.json": {"u": {"a": 2, "b": 0, "c": 1}}}, says="config.json"
    ),
    "a few IDs beside one array": Output(
        {"a.npy": VECTORS[:6], "info.json": {"u": [5, 6, 7, 8, 9]}}, CHOOSE, "info.json", "a.npy"
    ),
    "deletes under any key": Output(KEYED | {"meta.json": {"gone": [7]}}, "--delta", "may hold deletes"),
    "a wrong checksum": Output(
        ARRAY | {"SHA256SUMS": digest(IDS) + b"  a.npy"}, CHOOSE, "not match", "a.npy"
    ),
    "a wrong checksum of one file": Output(
        KEYED | {"TABLE/ids.npy.md5": digest(CODES, "md5")}, says="not match"
    ),
    "a wrong CRC": Output(KEYED | {"TABLE/.ids.npy.crc": b"crc\0\0\1\0\0abcd"}, says="not match"),
    "lost IDs that have a checksum": Output(
        NUMBERED | {"TABLE/SHA256SUMS": digest(IDS) + b"  ids.npy"}, says="ids.npy is missing"
    ),
    "a checksum of an unknown form": Output(
        KEYED | {"SHA256SUMS": b"ids.npy: " + digest(IDS)}, says="cannot check"
    ),
    "IDs under any name": Output(NUMBERED | {"TABLE/members.dat": IDS.tobytes()}, says="members.dat"),
    "the projector's labels": Output(NUMBERED | {"TABLE/metadata.tsv": IDS}, says="metadata.tsv"),
    "IDs among settings": Output(
        NUMBERED | {"meta.json": {"dim": 4, "users": IDS.tolist()}}, says="meta.json"
    ),
    "a map called a config": Output(NUMBERED | {"config.json": {"lookup": ROW_OF}}, says="config.json"),
    "a map in YAML": Output(NUMBERED | {"meta.yaml": str(ROW_OF).encode()}, says="meta.yaml"),
    "a short map of strings": Output(NUMBERED | {"TABLE/users.json": {"ann": 0, "bo": 1}}, says="users.json"),
    "a first row among settings": Output(
        NUMBERED | {"TABLE/meta.json": {"row_offset": 80}}, says="meta.json"
    ),
    "a label encoder": Output(PLAIN_MODEL | {"encoder.joblib": pickle.dumps(IDS)}, CHOOSE, "encoder.joblib"),
    "a map in a folder of its own": Output(
        PLAIN_MODEL | {"assets/lookup/part-0.parquet": b"PAR1"}, CHOOSE, "part-0"
    ),
    "IDs in an archive beside the model": Output(
        PLAIN_MODEL | {"extra.npz": {"order": IDS}}, CHOOSE, "order"
    ),
    "IDs in a buffer": Output({"m.safetensors": {"TABLE.weight": VECTORS, "lut": IDS}}, CHOOSE, "lut"),
    "IDs in the header": Output(
        {"m.safetensors": {"TABLE.weight": VECTORS, "notes": {"order": str(IDS.tolist())}}}, says="order"
    ),
    "IDs beside one file": Output(PLAIN_MODEL | {"order.npy": IDS}, CHOOSE, "order.npy", "model.safetensors"),
    "IDs that are still being copied": Output(NUMBERED | {"TABLE/.ids.npy.x1Y2z3": b""}, says=".ids.npy"),
    "IDs in a folder inside a part": Output(
        {"TABLE/part-0-of-1/vectors.npy": VECTORS, "TABLE/part-0-of-1/more/ids.npy": IDS}, says="more"
    ),
    "a table in another format": Output(KEYED | {"other.h5": b"HDF"}, says="other.h5"),
    "deletes in a log": Output(KEYED | {"TABLE/evicted.log": IDS[:1]}, "--delta", "evicted.log"),
    "deletes in JSON": Output(KEYED | {"TABLE/gone.json": [7]}, "--delta", "gone.json"),
    "deletes among settings": Output(KEYED | {"manifest.json": {"removed": [7]}}, "--delta", "manifest.json"),
    "deletes beside a chosen table": Output(
        KEYED | {"expired.npy": IDS[:1]}, f"{CHOOSE} --delta", "expired.npy"
    ),
    "deletes under another name": Output(
        {"m.safetensors": {"TABLE.weight": VECTORS, "TABLE.ids": IDS, "TABLE.stale": IDS[:1]}},
        f"{CHOOSE} --delta",
        "stale",
    ),
    "a split by column": Output(
        {FIRST: {"TABLE.weight": VECTORS[:, :2]}, SECOND: {"TABLE.weight": VECTORS[:, 2:]}}, says="by column"
    ),
    "a split by column in a table's folder": Output(
        {f"TABLE/{FIRST}": {"weight": VECTORS[:, :2]}, f"TABLE/{SECOND}": {"weight": VECTORS[:, 2:]}},
        says="by column",
    ),
    "a split by column with IDs": Output(
        {
            FIRST: {"TABLE": VECTORS[:, :2], "TABLE.ids": IDS},
            SECOND: {"TABLE": VECTORS[:, 2:], "TABLE.ids": IDS},
        },
        says="duplicate",
    ),
    "a model beside its average": Output(
        {
            FIRST: {"ema.embedding_bags.TABLE.weight": VECTORS},
            SECOND: {"model.embedding_bags.TABLE.weight": VECTORS},
        },
        says="--table",
    ),
    "an average as a table's part": Output(
        {f"TABLE/{FIRST}": {"ema.rows": VECTORS}, f"TABLE/{SECOND}": {"model.rows": VECTORS}},
        says="different tensors",
    ),
    "a whole file beside parts": Output(
        {"model.safetensors": {"TABLE": VECTORS[:9]}, "model-1-of-1.safetensors": {"TABLE": VECTORS}},
        says="stale",
    ),
    "the first rank alone": Output(
        {"shard-00001-model-00001-of-00001.safetensors": {"TABLE.weight": VECTORS, "notes": sharding(0, 0)}},
        says="consolidate",
    ),
    "a renamed piece of columns": Output(
        {"TABLE/rows.safetensors": {"TABLE.weight": VECTORS, "notes": sharding(0, 4)}}, says="consolidate"
    ),
    "a file that the index misses": Output(
        {"a.safetensors": {"TABLE": VECTORS}}
        | {INDEX: {"weight_map": {"TABLE": "a.safetensors", "TABLE.ids": "b.safetensors"}}},
        says="b.safetensors",
    ),
    "a tie to a table with IDs": Output(
        {"m.safetensors": {"a.weight": VECTORS, "a.ids": IDS, "notes": {"TABLE.weight": "a.weight"}}},
        CHOOSE,
        "tied",
    ),
    "codes without their minima": Output(
        {"m.safetensors": {"TABLE.weight": CODES, "TABLE.ids": IDS, "TABLE.lows": SCALES}}, CHOOSE, "scales"
    ),
    "codes without their file of scales": Output(
        {"TABLE/vectors.npy": CODES, "TABLE/ids.npy": IDS, "scales.npy": SCALES}, CHOOSE, "scales.npy"
    ),
    **{
        f"codes without {kind}": Output(
            {"m.pt": {"TABLE.weight": CODES, "TABLE.ids": IDS, "steps": steps}}, CHOOSE, "--skip steps"
        )
        for kind, steps in {
            "a list of scales": [0.5] * ROWS,
            "their one scale": np.ones(1, np.float32),
            "a scale for each column": np.ones(4, np.float32),
            "a pair for each row": np.ones((ROWS, 2), np.float32),
        }.items()
    },
    **{
        f"deletes as keys {kind}": Output(
            {"m.pt": {"TABLE.weight": VECTORS, "TABLE.ids": IDS, "old": old}},
            f"{CHOOSE} --delta",
            "--skip old",
        )
        for kind, old in {"alone": dict.fromkeys(["ann", "bo"]), "with times": {"900": 1.8e9}}.items()
    },
    "deletes in the trainer's own copy": Output(
        KEYED | {"delta.pt": {"TABLE.weight": VECTORS, "TABLE.ids": IDS, "TABLE.deleted": np.array([7])}},
        f"{CHOOSE} --delta",
        "--skip delta.pt",
    ),
    "scales without their table's IDs": Output(
        {"m.safetensors": {"TABLE.weight": CODES, "TABLE.ids": IDS, "TABLE.weight_scale": SCALES}},
        says="not its IDs",
    ),
    "real int16 beside bfloat16": Output(
        {"TABLE/vectors.npy": BITS, "counts/vectors.npy": BITS.view(np.int16)}, "--dtype bfloat16", "counts="
    ),
    "real int16 in safetensors": Output(
        {"m.safetensors": {"TABLE": BITS.view(np.int16)}}, "--dtype bfloat16", "by name"
    ),
}


@pytest.mark.parametrize("output", PUBLISHED.values(), ids=PUBLISHED)
def test_published(cluster: Cluster, table: str, tmp_path: Path, output: Output) -> None:
    if output.needs:
        message = refusal(cluster, "publish", *replace(output, needs="").write(tmp_path, table))
        asked = message.rpartition(", give ")[2]
        assert sorted(shlex.split(asked)) == sorted(shlex.split(output.needs.replace("TABLE", table)))
    arguments = output.write(tmp_path, table)
    words = [str(word) for word in (SHEAF, "publish", "--cluster", cluster.folder, *arguments)]
    done = subprocess.run(words, capture_output=True, text=True, timeout=PATIENCE_S)
    assert done.returncode == 0, done.stderr
    assert output.says in done.stderr
    assert served(cluster, table, IDS if output.keyed else range(ROWS)) == output.rows.tobytes()
    assert sheaf(cluster, "verify", *arguments)["matches"]


@pytest.mark.parametrize("output", REFUSED.values(), ids=REFUSED)
def test_refused(cluster: Cluster, table: str, tmp_path: Path, output: Output) -> None:
    assert output.says in refusal(cluster, "publish", *output.write(tmp_path, table)).replace(
        str(tmp_path), ""
    )


def test_counted_folders_become_tables_only_if_asked(cluster: Cluster, table: str, tmp_path: Path) -> None:
    Output({f"TABLE-{n}-of-2/vectors.npy": VECTORS for n in range(2)}).write(out := tmp_path / "out", table)
    assert "only one part" in refusal(cluster, "publish", "--model", table, out)
    sheaf(cluster, "publish", "--model", table, "--table", f"{table}-1-of-2", out)
    sheaf(cluster, "publish", "--model", table, "--allow-similar-names", "--skip", "*:count", out)
    sheaf(cluster, "export", "--model", table, tmp_path / "export")
    sheaf(cluster, "publish", "--model", table, tmp_path / "export")


def test_a_flag_says_that_a_total_counts_across_folders_and_it_is_still_checked(
    cluster: Cluster, table: str, tmp_path: Path
) -> None:
    halves = enumerate(np.split(VECTORS, 2))
    Output({f"TABLE/rank{n}/rows-{n}-of-2.safetensors": {"vectors": half} for n, half in halves}).write(
        tmp_path, table
    )
    (tmp_path / "_SUCCESS").touch()
    with pytest.raises(package.InvalidArgumentError, match=r"\*\.safetensors:count"):
        package.publish_files(cluster, tmp_path)
    package.publish_files(cluster, tmp_path, skip=["*.safetensors:count"])
    assert served(cluster, table, range(len(VECTORS))) == VECTORS.tobytes()
    shutil.rmtree(tmp_path / table / "rank1")
    with pytest.raises(package.InvalidArgumentError, match="lacks part 1 of 2"):
        package.publish_files(cluster, tmp_path, skip=["*.safetensors:count"], allow_shrink=True)


def test_each_rank_may_publish_its_own_delta(cluster: Cluster, table: str, tmp_path: Path) -> None:
    sheaf(cluster, "publish", *Output(KEYED).write(tmp_path / "base", table))
    files = {f"rank{n}/m.npz": {"TABLE.weight": VECTORS[:1], "TABLE.ids": np.array([n])} for n in range(2)}
    Output(files).write(tmp_path, table)
    for file in files:
        sheaf(cluster, "publish", "--delta", tmp_path / file)
    assert served(cluster, table, range(2)) == VECTORS[0].tobytes() * 2


def test_so_it_may_under_two_totals(cluster: Cluster, table: str, tmp_path: Path) -> None:
    sheaf(cluster, "publish", *Output(KEYED).write(tmp_path / "base", table))
    files = {"TABLE/rank-1-of-2-part-0-of-1.npz": {"vectors": VECTORS[:1], "ids": np.array([1])}}
    sheaf(cluster, "publish", *Output(files, "--delta").write(tmp_path / "delta", table))
    assert served(cluster, table, [1]) == VECTORS[0].tobytes()


def test_an_export_is_whole_wherever_it_lies(cluster: Cluster, table: str, tmp_path: Path) -> None:
    sheaf(cluster, "publish", *Output(KEYED).write(tmp_path / "base", table))
    for name in ("rank0.backup1", "rank1.backup2"):
        sheaf(cluster, "export", tmp_path / name)
    sheaf(cluster, "publish", "--table", table, tmp_path / "rank1.backup2")
    assert served(cluster, table, IDS) == VECTORS.tobytes()


def test_tied_modules_are_both_served(cluster: Cluster, table: str, tmp_path: Path) -> None:
    shared = torch.nn.Embedding.from_pretrained(torch.tensor(VECTORS))
    names = table, f"z{table}"
    safetensors.torch.save_model(
        torch.nn.ModuleDict(dict.fromkeys(names, shared)), str(tmp_path / "m.safetensors")
    )
    flags = f"--table z{table}={table}, and --table {table}"
    assert flags in refusal(cluster, "publish", tmp_path)
    sheaf(cluster, "publish", *flags.replace(", and", "").split(), tmp_path)
    assert [served(cluster, name, range(ROWS)) for name in names] == [VECTORS.tobytes()] * 2


@pytest.mark.parametrize("order", ["C", "F"])
@pytest.mark.parametrize("damaged", ["ids", "vectors"])
def test_a_flipped_bit_in_an_archive(
    cluster: Cluster, table: str, tmp_path: Path, order: Any, damaged: str
) -> None:
    arrays: dict[str, Any] = {"ids": np.arange(50_000) + 2**40}
    arrays["vectors"] = np.asarray(random_bits(50_000, 8, np.float16), order=order)
    file = tmp_path / f"{table}.npz"
    np.savez(file, **arrays)
    sheaf(cluster, "publish", file)
    content = bytearray(file.read_bytes())
    content[content.index(arrays[damaged].tobytes("A")[-64:]) + 60] ^= 1
    file.write_bytes(content)
    assert "checksum" in refusal(cluster, "publish", file)
    assert "checksum" in refusal(cluster, "verify", file)


def test_a_file_that_is_open_for_writing(cluster: Cluster, table: str, tmp_path: Path) -> None:
    Output(KEYED).write(tmp_path, table)
    mapped = np.load(tmp_path / table / "ids.npy", mmap_mode="r+")
    assert "ids.npy is still open" in refusal(cluster, "publish", "--dry-run", tmp_path)
    del mapped
    with (tmp_path / table / "vectors.npy").open("ab"):
        assert "vectors.npy is still open" in refusal(cluster, "publish", tmp_path)
    with (tmp_path / table / "vectors.npy").open("rb"):
        sheaf(cluster, "publish", tmp_path)


def test_an_old_marker_does_not_cover_a_new_job(cluster: Cluster, table: str, tmp_path: Path) -> None:
    Output(KEYED | {"_temporary/0/attempt": b"", "_SUCCESS": b""}).write(tmp_path, table)
    sheaf(cluster, "publish", tmp_path)
    os.utime(tmp_path / "_SUCCESS", (0, 0))
    assert "unfinished" in refusal(cluster, "publish", tmp_path)
