"""What the package makes of callers' arrays, with no cluster."""

import subprocess
import sys
from pathlib import Path
from typing import Any

import pyarrow as pa
import pytest

import sheaf
from sheaf._arrays import as_ids, as_weights

# The import of `name` does not end until a fork() has begun. The child then needs the same module.
FORK_DURING_IMPORT = """
import os, signal, sys, threading
package, name, use = sys.argv[1:]
sys.path.insert(0, package)
import numpy as np, sheaf
from sheaf._arrays import as_ids

began, forking = threading.Event(), threading.Event()

def stall(frame, event, argument):
    if frame.f_globals.get("__name__") == name:
        sys.setprofile(None)
        began.set()
        forking.wait()

def work():
    try:
        eval(use)
    except (sheaf.SheafError, OSError, AttributeError):
        pass

os.register_at_fork(before=forking.set)
threading.setprofile(stall)
threading.Thread(target=lambda: (work(), began.set())).start()
began.wait()
if not (child := os.fork()):
    signal.alarm(60)
    work()
    os._exit(name not in sys.modules)
sys.exit(os.waitpid(child, 0)[1] != 0)
"""


@pytest.mark.parametrize("convert", [as_ids, as_weights])
@pytest.mark.parametrize("encode", [lambda column: column, pa.ChunkedArray.dictionary_encode])
def test_a_null_in_an_arrow_column_is_refused(convert: Any, encode: Any) -> None:
    column = encode(pa.chunked_array([[1, 2, None]]))
    assert convert(column[:2]).tolist() == [1, 2]
    with pytest.raises(sheaf.InvalidArgumentError, match="no nulls"):
        convert(column)


def test_a_null_weight_that_arrow_does_not_count_is_refused() -> None:
    with pytest.raises(sheaf.InvalidArgumentError, match="no nulls"):
        as_weights(pa.DictionaryArray.from_arrays([0, 1], [1.0, None]))


@pytest.mark.parametrize(
    ("name", "use"),
    [
        ("numpy.ma", "as_ids(np.arange(3))"),
        ("pyarrow", "sheaf.ParquetTable('absent')._open('t', None, False)"),
    ],
)
def test_a_child_inherits_no_unfinished_import(name: str, use: str) -> None:
    package = Path(sheaf.__file__).parents[1]
    subprocess.run([sys.executable, "-c", FORK_DURING_IMPORT, package, name, use], check=True)


def test_reading_parquet_leaves_no_import_for_later() -> None:
    program = """
import sys
sys.path.insert(0, sys.argv[1])
import pyarrow as pa, sheaf._parquet_files
before = set(sys.modules)
pa.array([[1.0]]).value_lengths().to_numpy()
assert set(sys.modules) == before, set(sys.modules) - before
"""
    subprocess.run([sys.executable, "-c", program, Path(sheaf.__file__).parents[1]], check=True)
