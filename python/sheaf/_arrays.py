"""Turns callers' arrays into the plain ones that the C++ library takes, without changing any value."""

import operator
from typing import Any, Literal, TypeAlias, get_args

import numpy as np
from numpy.typing import NDArray

from sheaf.errors import InvalidArgumentError

# In the order of the C++ ElementType.
ElementType: TypeAlias = Literal["float32", "float16", "bfloat16", "int8", "uint8"]
ELEMENT_TYPES: tuple[ElementType, ...] = get_args(ElementType)

# A NumPy array or a PyTorch tensor. IDs may also be a sequence of Python integers.
ArrayLike: TypeAlias = Any


def _is_tensor(value: ArrayLike) -> bool:
    return hasattr(value, "detach")


def as_ids(ids: ArrayLike) -> NDArray[np.uint64]:
    """A contiguous vector of IDs. A negative ID is its two's complement."""
    if isinstance(ids, list | tuple | range):
        # NumPy would make floats of a list that mixes negative and very large integers.
        return np.fromiter(map(_as_id, ids), np.uint64, len(ids))
    array = np.asarray(ids.cpu() if _is_tensor(ids) else ids)
    if array.dtype.kind not in "iu":
        raise InvalidArgumentError(f"IDs must be integers, not {array.dtype}")
    if array.ndim != 1:
        raise InvalidArgumentError(f"IDs must have one dimension, not the shape {array.shape}")
    plain = np.require(array, np.int64 if array.dtype.kind == "i" else np.uint64, ["C", "A"])
    return plain.view(np.uint64)


def _as_id(value: Any) -> int:
    try:
        number = operator.index(value)
    except TypeError:
        raise InvalidArgumentError(f"IDs must be integers, not {type(value).__name__}") from None
    if not -(2**63) <= number < 2**64:
        raise InvalidArgumentError(f"the ID {number} does not fit in 64 bits")
    return number % 2**64


def as_rows(vectors: ArrayLike, declared: ElementType | None) -> tuple[NDArray[np.uint8], int, ElementType]:
    """The bytes of a matrix, little-endian and row by row, with its dimension and element type.

    `declared` names the type of raw bits: 2-byte integers or voids that hold bfloat16 or float16.
    """
    if _is_tensor(vectors):
        import torch

        tensor = vectors.detach().cpu()
        is_bfloat16 = tensor.dtype == torch.bfloat16
        array = (tensor.view(torch.int16) if is_bfloat16 else tensor).numpy()
        found = "bfloat16" if is_bfloat16 else array.dtype.name
    else:
        array = np.asarray(vectors)
        found = array.dtype.name
    if array.ndim != 2:
        raise InvalidArgumentError(f"vectors must have the shape [rows, dim], not {array.shape}")

    raw = found in ("int16", "uint16", "void16")
    if raw and declared in ("bfloat16", "float16"):
        found = declared
    if declared not in (None, found):
        raise InvalidArgumentError(f"the vectors are {found}, not {declared}; Sheaf never converts values")
    for element_type in ELEMENT_TYPES:
        if element_type == found:
            if array.dtype.byteorder == ">":
                array = array.byteswap()
            return np.ascontiguousarray(array).view(np.uint8), array.shape[1], element_type
    hint = "pass dtype='bfloat16' if that is what they hold" if raw else "convert them yourself first"
    raise InvalidArgumentError(f"vectors must be {', '.join(ELEMENT_TYPES)}, not {found}: {hint}")
