"""Checks the files behind NumPy's memory maps."""

import contextlib
import mmap
import os
import stat
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from sheaf import _native
from sheaf.errors import InvalidArgumentError

_MOST_BYTES_SKIPPED = 4 << 20


def is_read_only_map(array: object) -> bool:
    """If so, whoever writes its file is somebody else."""
    return (
        isinstance(array, np.memmap) and array.mode in ("r", "c") and bool(array.filename) and array.size > 0
    )


class MappedFile:
    """The file of a read-only map and all its slices, while one of them lives. `opened` watches it."""

    def __init__(self, mapped: Any, opened: _native.Input) -> None:
        self._name = Path(mapped.filename)
        self._file = self._name
        self._opened = opened  # It keeps the one descriptor that a map costs.
        if (own := _open_file_of(mapped)) is not None:
            try:
                self._file = opened.watch_mapped(Path(f"/proc/self/fd/{own}"), self._name)
            finally:
                os.close(own)
        elif self._file.is_file():
            opened.watch_mapped(self._file, self._name)
        first_mapped_byte = mapped.offset - mapped.offset % mmap.ALLOCATIONGRANULARITY
        self._address_of_start = np.frombuffer(mapped._mmap, np.uint8).ctypes.data - first_mapped_byte
        self._is_sparse = self._file.is_file() and _native.has_hole(self._file, 0, self._file.stat().st_size)

    def check_written(self, view: NDArray[Any]) -> None:
        """From the first of its bytes in the file to the last."""
        if not self._is_sparse:
            return
        if _native.has_hole(self._file, *self._span_of(view)):
            raise InvalidArgumentError(
                f"{self._name} has blocks that were never written, and read as zeros; did its writer die? "
                "If the zeros are meant, pass np.asarray() of the map"
            )

    def read(self, view: Any) -> Any:
        """A copy of a slice. Touching the map would kill the process if the file had been cut short."""
        return self._copy(np.asarray(view)) if view.size > 0 else view

    def _copy(self, view: NDArray[Any]) -> NDArray[Any]:
        start, stop = self._span_of(view)
        if stop - start > view.nbytes + _MOST_BYTES_SKIPPED:
            axis = int(np.argmax(np.abs(view.strides) * (np.array(view.shape) > 1)))
            return np.concatenate([self._copy(half) for half in np.array_split(view, 2, axis)], axis)
        # Not from the file, which on overlayfs may no longer be the map's.
        data = np.empty(stop - start, np.uint8)
        is_whole = _native.copy_mapped(self._address_of_start + start, data)
        # Zeros fill the rest of the last page. A mere name may lead to another file.
        if not is_whole or (self._file != self._name and self._file.stat().st_size < stop):
            raise InvalidArgumentError(
                f"{self._name} changed while it was being read; is it still being written?"
            )
        first = view.ctypes.data - self._address_of_start - start
        return np.ndarray(view.shape, view.dtype, data, first, view.strides)

    def _span_of(self, view: NDArray[Any]) -> tuple[int, int]:
        first = view.ctypes.data - self._address_of_start
        reaches = [(size - 1) * stride for size, stride in zip(view.shape, view.strides, strict=True)]
        start = first + sum(each for each in reaches if each < 0)
        return start, first + sum(each for each in reaches if each > 0) + view.itemsize


def _open_file_of(mapped: NDArray[Any]) -> int | None:
    """A new descriptor of the mapped file, whose name may lead elsewhere. Python's mmap keeps it open.

    On Btrfs and overlayfs a map's device is not its file's, and other files have the same inode number.
    """
    address = mapped.ctypes.data
    by_device: dict[int, int] = {}
    with contextlib.suppress(OSError):
        for line in Path("/proc/self/maps").read_bytes().split(b"\n")[:-1]:
            span, _, _, device, inode, *place = line.split(maxsplit=5)
            start, end = (int(each, 16) for each in span.split(b"-"))
            if not start <= address < end:
                continue
            device_number = os.makedev(*(int(each, 16) for each in device.split(b":")))
            for descriptor in Path("/proc/self/fd").iterdir():
                with contextlib.suppress(OSError):
                    # Its owner may close it at any time, and the number then goes to another file.
                    info = os.fstat(own := os.open(descriptor, os.O_PATH))
                    is_it = info.st_ino == int(inode) and stat.S_ISREG(info.st_mode)
                    if is_it and info.st_dev != device_number:
                        is_it = [os.readlink(b"/proc/self/fd/%d" % own)] == place
                    if not is_it or by_device.setdefault(info.st_dev, own) != own:
                        os.close(own)
    if len(by_device) == 1:
        return by_device.popitem()[1]
    for own in by_device.values():
        os.close(own)
    return None
