"""Checkpoints that real PyTorch wrote (make_checkpoints.py), and files that only stand in for data."""

import hashlib
import io
import json
import os
import shutil
import tarfile
import zipfile
import zlib
from collections.abc import Callable, Sequence
from pathlib import Path

import ml_dtypes
import numpy as np
import pytest
import torch

import sheaf as package
from tests.interfaces.support import SHEAF, Cluster, run

ROWS = np.arange(101 * 6, dtype=np.float32).reshape(101, 6)
IDS = np.arange(101) * -7
UNREAD = ["step", "*.ids"]  # Beside a table of the distributed checkpoint that has no IDs.
POINTER = b"version https://git-lfs.github.com/spec/v1\noid sha256:" + b"a" * 64 + b"\nsize 12345\n"


def unpack(folder: Path) -> Path:
    with tarfile.open(Path(__file__).with_name("checkpoints.tar.xz")) as archive:
        archive.extractall(folder, filter="data")
    return folder / "checkpoints"


@pytest.fixture
def saved(tmp_path: Path) -> Path:
    return unpack(tmp_path)


@pytest.fixture
def table(request: pytest.FixtureRequest) -> str:
    """Has none of the words of the test's name, which could cause a refusal by themselves."""
    return f"t{zlib.crc32(request.node.name.encode())}"


def refusal(cluster: Cluster, path: Path, *tables: str, skip: Sequence[str] = ()) -> str:
    before = cluster.status()["version"]
    with pytest.raises(package.InvalidArgumentError) as refused:
        package.publish_files(cluster, path, tables=tables, skip=skip)
    assert cluster.status()["version"] == before
    return str(refused.value)


def test_pieces_are_placed_by_their_offsets(cluster: Cluster, saved: Path) -> None:
    names = ["by_row", "by_column", "grid", "copied", "uneven", "keyed"]
    choices = [word for name in names for word in ("--table", f"dcp_{name}={name}")]
    run(SHEAF, "publish", "--cluster", cluster.folder, *choices, "--skip", "step", saved / "distributed")
    package.verify(cluster, {f"dcp_{name}": (IDS, ROWS) if name == "keyed" else ROWS for name in names})


@pytest.mark.parametrize(
    ("path", "source"),
    [("training", "user"), ("training/training.pt", "model.user"), ("user", "user")]
    + [("views", name) for name in ("inside", "narrowed", "transposed", "parameter", "tied")],
)
def test_a_state_dict_is_read_in_place(
    cluster: Cluster, table: str, saved: Path, path: str, source: str
) -> None:
    package.publish_files(cluster, saved / path, tables=[f"{table}={source}"])
    package.verify(cluster, {table: ROWS})


def test_a_damaged_name_does_not_hide_the_byte_order(cluster: Cluster, table: str, tmp_path: Path) -> None:
    torch.save({table: torch.from_numpy(ROWS.byteswap())}, native := io.BytesIO())
    with zipfile.ZipFile(native) as source, zipfile.ZipFile(file := tmp_path / "model.pt", "w") as archive:
        for name in source.namelist():
            archive.writestr(name, b"big" if name.endswith("/byteorder") else source.read(name))
    package.publish_files(cluster, file)
    package.verify(cluster, {table: ROWS})
    file.write_bytes(b"cyteorder".join(file.read_bytes().rsplit(b"byteorder", 1)))
    assert "has two names" in refusal(cluster, file)


def test_a_state_dict_with_ids(cluster: Cluster, table: str, saved: Path) -> None:
    package.publish_files(cluster, saved / "keyed", tables=[f"{table}=user"])
    package.verify(cluster, {table: (IDS, ROWS.astype(ml_dtypes.bfloat16))})


@pytest.mark.parametrize(
    ("path", "cause"),
    [
        ("stepped", "clone().contiguous()"),
        ("with_map", "'extra.lookup') may hold the IDs"),
        ("with_groups", "'groups.g0.0') may hold the IDs"),
        ("with_list", "save it as a dense tensor"),
        ("with_array", "'classes') may hold the IDs"),
        ("with_offset", "'row_offset') may hold the IDs"),
        ("distributed_list", "'names') may hold the IDs"),
        ("module", "save its state_dict()"),
        ("legacy", "loads no other pickle"),
        ("one_rank", "one rank's piece"),
        ("distributed/__1_0.distcp", ".metadata"),
    ],
)
def test_what_could_be_misread_is_refused(
    cluster: Cluster, table: str, saved: Path, path: str, cause: str
) -> None:
    assert cause in refusal(cluster, saved / path, f"{table}=user")


def test_ids_beside_a_table_with_a_row_for_padding_are_noticed(
    cluster: Cluster, table: str, tmp_path: Path
) -> None:
    torch.save({"user.weight": torch.tensor(ROWS), "idx2id": torch.tensor(IDS[1:])}, tmp_path / "m.pt")
    assert "may hold the IDs" in refusal(cluster, tmp_path / "m.pt", f"{table}=user")


def test_a_pickle_is_never_run(cluster: Cluster, table: str, saved: Path) -> None:
    message = refusal(cluster, saved / "with_command", f"{table}=user")
    assert "'hook') may hold" in message
    assert message.endswith("give numbered=True")
    run(
        SHEAF,
        "publish",
        "--cluster",
        cluster.folder,
        "--table",
        f"{table}=user",
        "--skip",
        "hook",
        "with_command",
        cwd=saved,
    )
    package.verify(cluster, {table: ROWS})
    assert not (saved / "ran").exists()
    assert not Path("ran").exists()


def replace(file: Path, old: bytes, new: bytes) -> None:
    assert old in file.read_bytes()
    file.write_bytes(file.read_bytes().replace(old, new))


FIRST = "__0_0.distcp"
DAMAGE: dict[str, Callable[[Path], object]] = {
    "hidden file .metadata": lambda folder: (folder / ".metadata").unlink(),
    "is missing": lambda folder: (folder / FIRST).unlink(),
    "is truncated": lambda folder: (folder / FIRST).write_bytes((folder / FIRST).read_bytes()[:-1]),
    "earlier checkpoint": lambda folder: shutil.copy(folder / FIRST, folder / "__4_0.distcp"),
    "CRC-32": lambda folder: replace(folder / FIRST, ROWS[70].tobytes(), ROWS[71].tobytes()),
    # The sizes [41, 6] of one piece become [40, 6].
    "leave a hole": lambda folder: replace(folder / ".metadata", b"K)K\x06", b"K(K\x06"),
    "pickle is malformed": lambda folder: (folder / ".metadata").write_bytes(b"\x80\x04}"),
    "Git LFS": lambda folder: (folder / FIRST).write_bytes(POINTER),
}


@pytest.mark.parametrize("cause", DAMAGE)
def test_a_damaged_distributed_checkpoint_is_refused(
    cluster: Cluster, table: str, saved: Path, cause: str
) -> None:
    DAMAGE[cause](folder := saved / "distributed")
    for file in folder.glob("*.distcp"):
        os.utime(file, (0, 0))
    assert cause in refusal(cluster, folder, f"{table}=uneven", skip=UNREAD)


def test_a_piece_of_a_later_save_is_refused(cluster: Cluster, table: str, saved: Path) -> None:
    folder = saved / "distributed"
    pieces = sorted(folder.glob("*.distcp"))
    made = int(run("stat", "--format=%W", *pieces).split()[0])

    def set_time(file: Path, seconds: int) -> None:
        os.utime(file, (seconds, seconds))

    # Written again in place. Only a file system that records when a file was made shows that.
    set_time(folder / ".metadata", finished := 2**32)
    set_time(pieces[0], finished + (1 if made else 60))
    assert f"{FIRST} was written after" in refusal(cluster, folder, f"{table}=uneven", skip=UNREAD)

    # A copy that took .metadata first, and was then copied with its times.
    for seconds, file in enumerate([folder / ".metadata", *pieces]):
        set_time(file, 1000 + 2 * seconds)
    package.publish_files(cluster, folder, tables=[f"{table}=uneven"], skip=UNREAD)
    package.verify(cluster, {table: ROWS})
    set_time(pieces[0], 1060)
    set_time(folder / ".metadata", 1010)
    assert f"{FIRST} was written after" in refusal(cluster, folder, f"{table}=uneven", skip=UNREAD)


@pytest.mark.parametrize("with_crcs", [True, False])
def test_a_file_saved_without_its_data_is_refused(
    cluster: Cluster, table: str, tmp_path: Path, with_crcs: bool
) -> None:
    state, file = {table: torch.ones(50_000, 8)}, tmp_path / "model.pt"
    torch.serialization.set_crc32_options(with_crcs)
    try:
        torch.save(state, file)
        package.publish_files(cluster, file)
        with torch.serialization.skip_data():
            torch.save(state, file)
    finally:
        torch.serialization.set_crc32_options(True)
    if with_crcs:
        file.write_bytes(file.read_bytes())  # A copy fills the hole.
    assert ("skip_data" if with_crcs else "never written") in refusal(cluster, file)


def test_a_sharded_state_dict_is_held_to_its_index(cluster: Cluster, table: str, saved: Path) -> None:
    folder = saved / "keyed"
    first, second = "pytorch_model-00001-of-00002.bin", "pytorch_model-00002-of-00002.bin"
    (folder / "keyed.pt").rename(folder / first)
    assert "lacks part" in refusal(cluster, folder, f"{table}=user")
    shutil.copy(saved / "stepped" / "stepped.pt", folder / second)
    index = {"weight_map": {"user.weight": second, "user.ids": first, "user": second}}
    (folder / "pytorch_model.bin.index.json").write_text(json.dumps(index), encoding="utf-8-sig")
    assert "is not listed there" in refusal(cluster, folder, f"{table}=user")


@pytest.mark.parametrize("name", ["a/vectors.npy", "model.safetensors", "model.pt", "a.npz"])
def test_a_git_lfs_pointer_is_named(cluster: Cluster, tmp_path: Path, name: str) -> None:
    (tmp_path / name).parent.mkdir(exist_ok=True)
    (tmp_path / name).write_bytes(POINTER)
    assert "git lfs pull" in refusal(cluster, tmp_path)


@pytest.mark.parametrize("encoding", ["utf-8-sig", "utf-16"])
def test_byte_order_marks_hide_nothing(cluster: Cluster, table: str, tmp_path: Path, encoding: str) -> None:
    vectors = tmp_path / table / "vectors.npy"
    vectors.parent.mkdir()
    np.save(vectors, ROWS[:3])
    (tmp_path / f"{table}_$folder$").touch()
    digest = hashlib.sha256(vectors.read_bytes()).hexdigest()
    (tmp_path / "SHA256SUMS").write_text(f"{digest}  {table}/vectors.npy\r\n", encoding=encoding)
    package.publish_files(cluster, tmp_path)
    np.save(vectors, ROWS[1:4])
    assert "does not match its checksums" in refusal(cluster, tmp_path)
    (tmp_path / "config.json").write_text('{"users": [7, 90, 4]}', encoding=encoding)
    assert "may hold the IDs" in refusal(cluster, tmp_path)
