"""Files as NumPy, PyTorch and safetensors really save them, through `sheaf publish` and `sheaf lookup`."""

import json
import os
import subprocess
import zipfile
from collections.abc import Iterable
from pathlib import Path
from typing import Any

import ml_dtypes
import numpy as np
import pytest
import safetensors.torch
import torch
from numpy.typing import NDArray

from sheaf import Client
from tests.interfaces.support import DEADLINE_MS, PATIENCE_S, SHEAF, Cluster, run

Array = NDArray[Any]


def random_bits(rows: int, dim: int, dtype: Any) -> Array:
    """NaNs of every kind included."""
    bits = np.random.default_rng(rows).bytes(rows * dim * np.dtype(dtype).itemsize)
    return np.frombuffer(bits, dtype).reshape(rows, dim)


def save(folder: Path, suffix: str = "", **arrays: Array) -> None:
    folder.mkdir(parents=True, exist_ok=True)
    for name, array in arrays.items():
        np.save(folder / f"{name}{suffix}.npy", array)


def sheaf(cluster: Cluster, command: str, *arguments: object) -> Any:
    return json.loads(run(SHEAF, *command.split(), "--cluster", cluster.folder, "--json", *arguments))


def refusal(cluster: Cluster, command: str, *arguments: object) -> str:
    before = cluster.status()["version"]
    words = [SHEAF, *command.split(), "--cluster", cluster.folder, *arguments]
    done = subprocess.run([str(word) for word in words], capture_output=True, text=True, timeout=PATIENCE_S)
    assert done.returncode == 1, done.stdout
    assert cluster.status()["version"] == before
    return done.stderr


def served(cluster: Cluster, table: str, ids: Iterable[Any]) -> bytes:
    answer = sheaf(cluster, "lookup", "--deadline-ms", DEADLINE_MS, f"{table}={','.join(map(str, ids))}")
    return b"".join(bytes.fromhex(row["hex"]) for row in answer["tables"][table])


@pytest.mark.parametrize(
    ("id_type", "vector_type", "order"),
    [("<i8", "<f4", "C"), (">u8", ">f4", "F"), (">i2", ">f2", "C"), ("<i4", "<f2", "F"), ("i1", "i1", "F")],
)
def test_npy_in_any_order(
    cluster: Cluster, table: str, tmp_path: Path, id_type: str, vector_type: str, order: Any
) -> None:
    ids = np.arange(-100, 100).astype(id_type)
    vectors = random_bits(len(ids), 5, np.dtype(vector_type).newbyteorder("<"))
    stored = vectors.byteswap().view(vector_type) if vector_type.startswith(">") else vectors
    save(tmp_path / table, ids=ids, vectors=np.asarray(stored, order=order))
    sheaf(cluster, "publish", tmp_path)
    assert served(cluster, table, ids) == vectors.tobytes()


@pytest.mark.parametrize("version", [(1, 0), (2, 0), (3, 0)])
def test_a_column_major_table_of_many_chunks(
    cluster: Cluster, table: str, tmp_path: Path, version: tuple[int, int]
) -> None:
    vectors = random_bits(10_001, 48, np.float16)
    (tmp_path / table).mkdir()
    with (tmp_path / table / "vectors.npy").open("wb") as file:
        np.lib.format.write_array(file, np.asfortranarray(vectors), version=version)
    sheaf(cluster, "publish", tmp_path)
    assert served(cluster, table, range(0, len(vectors), 8)) == vectors[::8].tobytes()


def test_bfloat16_must_be_declared(cluster: Cluster, table: str, tmp_path: Path) -> None:
    vectors = random_bits(20, 3, ml_dtypes.bfloat16)
    save(tmp_path / table, vectors=vectors)
    assert "--dtype bfloat16" in refusal(cluster, "publish", tmp_path)
    sheaf(cluster, "publish", "--dtype", "bfloat16", tmp_path)
    assert served(cluster, table, range(20)) == vectors.tobytes()


def test_a_pytorch_state_dict(cluster: Cluster, table: str, tmp_path: Path) -> None:
    model = torch.nn.ModuleDict({table: torch.nn.EmbeddingBag(30, 8), "top": torch.nn.Linear(8, 1)})
    state = model.to(torch.bfloat16).state_dict()
    torch.save(state, tmp_path / "model.pt")
    assert "--table" in refusal(cluster, "publish", tmp_path / "model.pt")
    safetensors.torch.save_file(state, tmp_path / "model.safetensors", metadata={"format": "pt"})
    assert "--table" in refusal(cluster, "publish", tmp_path)
    sheaf(cluster, "publish", "--table", table, tmp_path)
    assert served(cluster, table, range(30)) == state[f"{table}.weight"].view(torch.int16).numpy().tobytes()


@pytest.mark.parametrize("zip64_limit", [zipfile.ZIP64_LIMIT, 10], ids=["small", "as if over 4 GB"])
def test_npz_files(
    cluster: Cluster, table: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch, zip64_limit: int
) -> None:
    monkeypatch.setattr(zipfile, "ZIP64_LIMIT", zip64_limit)
    ids, vectors = np.array([9, -3, 2**62]), random_bits(3, 4, np.float16)
    file = tmp_path / f"{table}.npz"
    np.savez(file, ids=ids, embeddings=np.asfortranarray(vectors))
    sheaf(cluster, "publish", file)
    assert served(cluster, table, ids) == vectors.tobytes()

    whole = file.read_bytes()
    file.write_bytes(whole[:-1])
    assert "truncated" in refusal(cluster, "publish", file)
    np.savez_compressed(file, ids=ids, vectors=vectors)
    assert "np.savez_compressed" in refusal(cluster, "publish", file)

    # Beside a table's folder it could be that table's IDs, and inside one it is that table.
    (tmp_path / table).mkdir()
    (tmp_path / table / "rows.npz").write_bytes(whole)
    assert file.name in refusal(cluster, "verify", tmp_path)
    file.unlink()
    assert sheaf(cluster, "verify", tmp_path)["matches"]


@pytest.mark.parametrize("zip64_limit", [zipfile.ZIP64_LIMIT, 10], ids=["small", "as if over 4 GB"])
@pytest.mark.parametrize("cause", ["lists 1 of 2 entries", "has two names"])
def test_a_damaged_zip_directory_is_refused(
    cluster: Cluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch, zip64_limit: int, cause: str
) -> None:
    monkeypatch.setattr(zipfile, "ZIP64_LIMIT", zip64_limit)
    vectors = random_bits(3, 4, np.float16)
    np.savez(file := tmp_path / "model.npz", zipped0=vectors, zipped2=vectors)
    with zipfile.ZipFile(file) as archive:
        last = archive.infolist()[-1]
    data = bytearray(file.read_bytes())
    name = data.rindex(b"zipped0")
    if "names" in cause:
        data[name + len("zipped")] ^= 1
    else:
        data[name - 14] = 46 + len(last.filename) + len(last.extra)  # Its comment covers the next entry.
    file.write_bytes(data)
    assert cause in refusal(cluster, "publish", file)


def test_hugectr_files(cluster: Cluster, table: str, tmp_path: Path) -> None:
    ids, vectors = np.array([9, -3, 2**62]), random_bits(3, 4, np.float32)
    (tmp_path / table).mkdir()
    ids.tofile(tmp_path / table / "key")
    vectors.tofile(tmp_path / table / "emb_vector")
    sheaf(cluster, "publish", "--dim", f"{table}=4", tmp_path)
    assert served(cluster, table, ids) == vectors.tobytes()


@pytest.mark.parametrize(
    ("name", "array", "cause"),
    [
        ("ids", np.array(["a", "b"]), "strings"),
        ("ids", np.array([1.0, 2.0]), "floating-point"),
        ("ids", np.array([True, False]), "integers"),
        ("ids", np.array([1, 2], "datetime64[s]"), "integers"),
        ("vectors", np.zeros((2, 2)), "float64"),
        ("vectors", np.array([[1.0], [1.0, 2.0]], object), "ragged"),
        ("vectors", np.zeros(2, [("id", "i8"), ("vector", "f4", 2)]), "structured"),
    ],
)
def test_refusals_name_the_file_and_the_cause(
    cluster: Cluster, table: str, tmp_path: Path, name: str, array: Array, cause: str
) -> None:
    save(tmp_path / table, ids=np.arange(2), vectors=np.zeros((2, 2), np.float32))
    np.save(tmp_path / table / f"{name}.npy", array)
    message = refusal(cluster, "publish", tmp_path)
    assert f"{name}.npy" in message
    assert cause in message


def test_a_conflicting_duplicate_names_both_files(cluster: Cluster, table: str, tmp_path: Path) -> None:
    for part in range(2):
        save(tmp_path / table, f"-{part}-of-2", ids=np.array([-5]), vectors=np.full((1, 2), part, np.uint8))
    message = refusal(cluster, "publish", tmp_path)
    assert all(word in message for word in ("-5", "vectors-0-of-2.npy", "vectors-1-of-2.npy"))


def test_dry_run_and_verify_follow_a_delta(cluster: Cluster, table: str, tmp_path: Path) -> None:
    full, delta = tmp_path / "full", tmp_path / "delta"
    save(full / table, vectors=random_bits(100, 4, np.uint8))
    save(delta / table, ids=np.array([3, 500]), vectors=random_bits(2, 4, np.uint8), deleted=np.array([7]))
    first = sheaf(cluster, "publish", full)["version"]

    [change] = sheaf(cluster, "publish", "--delta", "--dry-run", delta)["tables"]
    assert [change[key] for key in ("action", "rows_now", "writes", "deletes")] == ["patch", 100, 2, 1]
    assert "ID 3" in refusal(cluster, "verify", "--delta", delta)

    assert sheaf(cluster, "publish", "--delta", delta)["version"] == first + 1
    assert sheaf(cluster, "verify", "--delta", "--through-routers", delta)["matches"]
    assert sheaf(cluster, "verify", "--version", first, full)["matches"]
    assert "differs" in refusal(cluster, "verify", full)


def test_a_name_that_is_not_utf8_hides_no_table_from_python(cluster: Cluster, tmp_path: Path) -> None:
    for name in (b"caf\xe9", b"plain"):
        save(tmp_path / os.fsdecode(name), vectors=np.zeros((3, 1), np.uint8))
    words = [SHEAF, "publish", "--cluster", cluster.folder, "--model", "latin", tmp_path]
    run(*words, errors="replace")
    with Client(cluster, model="latin") as client:
        assert sorted(client.describe().tables) == ["caf\ufffd", "plain"]


def test_plan_needs_no_cluster(tmp_path: Path) -> None:
    save(tmp_path / "huge", vectors=np.zeros((1_000_000, 1), np.uint8))
    save(tmp_path / "hot", vectors=np.zeros((10_000, 1), np.uint8))
    traffic = ("--traffic", "huge=2", "--traffic", "hot=4000")
    plan = json.loads(run(SHEAF, "plan", "--shards", 180, *traffic, "--json", tmp_path))
    assert (plan["lanes"], plan["wide_shards"]) == (6, 0)
    # All of one lane, and two IDs that each fall outside it five times in six.
    assert plan["fanout_mean"] == pytest.approx(30 + 2 * 5 / 6, abs=0.02)
    assert [table["name"] for table in plan["tables"] if table["laned"]] == ["hot"]
