"""A workload with another deadline, smaller requests or fewer versions. It needs no NumPy."""

import itertools
import json
import shutil
from array import array
from pathlib import Path

NPY_MAGIC = b"\x93NUMPY\x01\x00"
NPY_PREFIX_BYTES = len(NPY_MAGIC) + 2
NPY_HEADER_BYTES = 118  # which aligns the data to 64


def read_npy(path: Path) -> memoryview:
    content = memoryview(path.read_bytes())
    return content[NPY_PREFIX_BYTES + int.from_bytes(content[len(NPY_MAGIC) : NPY_PREFIX_BYTES], "little") :]


def write_npy(path: Path, values: "array[int]", shape: tuple[int, ...]) -> None:
    header = repr({"descr": f"<u{values.itemsize}", "fortran_order": False, "shape": shape})
    header = header.ljust(NPY_HEADER_BYTES - 1) + "\n"
    path.write_bytes(NPY_MAGIC + NPY_HEADER_BYTES.to_bytes(2, "little") + header.encode() + values.tobytes())


def shorten_requests(source: Path, folder: Path, tables: int, kept_tables: int) -> None:
    """Keeps one ID of each of the first tables."""
    lengths, ids = read_npy(source / "lengths.npy").cast("I"), read_npy(source / "ids.npy").cast("Q")
    kept = array("I", (length > 0 and index % tables < kept_tables for index, length in enumerate(lengths)))
    starts = itertools.compress(itertools.accumulate(lengths, initial=0), kept)
    folder.mkdir()
    write_npy(folder / "ids.npy", array("Q", (ids[start] for start in starts)), (sum(kept),))
    write_npy(folder / "lengths.npy", kept, (len(kept) // tables, tables))


def make_variant(
    source: Path,
    folder: Path,
    deadline_ms: float,
    ids: int = 0,
    versions: int | None = None,
    holds: str | None = None,
    lanes: int = 0,
    whole_lanes: bool = False,
    stream_rows: int = 0,
    stream_every_ms: int = 1000,
) -> None:
    """The version `holds`, and those before it, count as loaded before the run."""
    shutil.rmtree(folder, ignore_errors=True)
    folder.mkdir()
    spec = json.loads((source / "workload.json").read_text()) | {"deadline_ms": deadline_ms}
    spec["versions"] = spec["versions"][:versions]
    if holds:
        for version in spec["versions"][: [version["dir"] for version in spec["versions"]].index(holds) + 1]:
            version["at_s"] = None
    if lanes:
        spec |= {"lanes": lanes, "whole_lanes": whole_lanes}
    if stream_rows:
        spec["stream"] = {"writers": 1, "every_ms": stream_every_ms, "rows": stream_rows}
    (folder / "workload.json").write_text(json.dumps(spec))
    for part in filter(Path.is_dir, source.iterdir()):
        if ids and part.name == "requests":
            shorten_requests(part, folder / part.name, len(spec["tables"]), ids)
        else:
            (folder / part.name).symlink_to(part)
