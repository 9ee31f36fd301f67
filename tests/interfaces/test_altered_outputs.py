"""Each accepted output, with one file or tensor renamed or removed, gives the same rows or is refused."""

import contextlib
import json
import subprocess
from collections.abc import Iterator
from dataclasses import replace
from pathlib import Path, PurePath
from typing import Any

import pytest

import sheaf as package
from tests.interfaces import test_python_parquet_exports as parquet
from tests.interfaces.support import PATIENCE_S, SHEAF, Cluster
from tests.interfaces.test_trainer_files import sheaf
from tests.interfaces.test_trainer_outputs import IDS, KEYED, PUBLISHED, VECTORS, Output, write_file

# Names that look harmless.
FILE_NAMES = ["notes.md", "train.log", "config.json", "optimizer.pt", "model.pt", "other.npy", "../other.npy"]
TENSOR_NAMES = ["step", "position_ids", "deleted", "other.ids", "optimizer.state"]
DELTAS = {
    "a delta's folder": Output(KEYED | {"TABLE/deleted.npy": IDS[:2] + 1}, "--delta --table TABLE"),
    "a delta's tensors": Output(
        {"m.npz": {"TABLE.weight": VECTORS, "TABLE.ids": IDS, "TABLE.deleted": IDS[:2] + 1}},
        "--delta --table TABLE",
    ),
}
OUTPUTS = PUBLISHED | DELTAS


def reading(cluster: Cluster, arguments: list[object], table: str) -> Any:
    """How the table's rows and deletes compare with the served ones. None if it is refused, or not there."""
    words = [str(word) for word in (SHEAF, "verify", "--cluster", cluster.folder, "--json", *arguments)]
    done = subprocess.run(words, capture_output=True, text=True, timeout=PATIENCE_S)
    assert done.returncode in (0, 1), done.stderr
    tables = json.loads(done.stdout)["tables"] if done.stdout else []
    return next((each for each in tables if each["name"] == table), None)


def leaves_no_trace(name: str, output: Output) -> bool:
    """Without it, what is left is another valid output."""
    whole_list = name.removesuffix(".npy").endswith(("ids", "deleted"))
    return whole_list and not any("crc" in file or "index" in file for file in output.files)


def altered(output: Output, scratch: Path, table: str) -> Iterator[tuple[str, Output]]:
    for file, content in output.files.items():
        others = {name: each for name, each in output.files.items() if name != file}
        if not leaves_no_trace(file, output):
            yield f"without {file}", replace(output, files=others)
        write_file(saved := scratch / PurePath(file).name, content, table)
        for name in FILE_NAMES:
            new = str(
                PurePath(file).parent.parent / name[3:] if "/" in name else PurePath(file).with_name(name)
            )
            # A log is never read, so that name removes the file.
            if new not in output.files and not (name == "train.log" and leaves_no_trace(file, output)):
                yield f"{file} as {new}", replace(output, files=others | {new: saved.read_bytes()})
        if not file.endswith((".npz", ".safetensors", ".pt")) or isinstance(content, bytes):
            continue
        for tensor in content.keys() - {"notes"}:
            # A piece of a matrix without IDs that takes another name is another table.
            if not output.keyed and any(
                isinstance(each, dict) and tensor in each for each in others.values()
            ):
                continue
            rest = {name: each for name, each in content.items() if name != tensor}
            if rest and not leaves_no_trace(tensor, output):
                yield f"without {tensor} of {file}", replace(output, files=others | {file: rest})
            for name in set(TENSOR_NAMES) - content.keys():
                files = others | {file: rest | {name: content[tensor]}}
                yield f"{tensor} of {file} as {name}", replace(output, files=files)


@pytest.mark.parametrize("name", OUTPUTS)
def test_no_name_hides_a_part_of_a_table(cluster: Cluster, tmp_path: Path, name: str) -> None:
    output, table = OUTPUTS[name], f"t{list(OUTPUTS).index(name)}"
    # The user has said that these are no data, whatever they hold.
    skipped = f"{output.flags} {output.needs} "
    if name in DELTAS:
        package.publish(cluster, {table: (IDS + 1, VECTORS)})
    arguments = output.write(tmp_path / "whole", table)
    sheaf(cluster, "publish", "--allow-similar-names", *arguments)
    whole = reading(cluster, arguments, table)
    assert whole["checked"] >= len(IDS)
    for number, (change, each) in enumerate(altered(output, tmp_path / "scratch", table)):
        if f"--skip {PurePath(change.split()[-1]).name} " not in skipped:
            assert reading(cluster, each.write(tmp_path / str(number), table), table) in (whole, None), change


@pytest.mark.parametrize("name", parquet.WHOLE)
def test_no_name_hides_a_part_of_a_parquet_table(
    cluster: Cluster, table: str, tmp_path: Path, name: str
) -> None:
    export, options = parquet.WHOLE[name]
    (folder := tmp_path / "export").mkdir()
    export(folder)
    tables = {table: package.ParquetTable(folder, **options)}
    package.publish_parquet(cluster, tables)
    files = sorted(file for file in folder.rglob("*") if file.is_file())
    parts = [file for file in files if not file.name.startswith((".", "_"))]
    for file in files:
        # Nothing records the last part of some writers, nor a whole partition.
        is_last = file in parts and file == max(each for each in parts if each.parent == file.parent)
        places = [file.with_name(each) for each in ("other.parquet", "notes.md", "train.log")]
        for place in places + [tmp_path / "lost"] * (not is_last):
            file.rename(place)
            with contextlib.suppress(package.InvalidArgumentError):
                package.verify(cluster, tables)
            place.rename(file)
