"""Turns callers' arrays into the plain ones that the C++ library takes, without changing any value."""

import contextlib
import mmap
import operator
from collections.abc import Iterator
from typing import Any, Literal, TypeAlias, get_args

import numpy as np
from numpy.ma import is_masked
from numpy.typing import NDArray

from sheaf import _native
from sheaf.errors import InvalidArgumentError

# In the order of the C++ ElementType.
ElementType: TypeAlias = Literal[
    "float32", "float16", "bfloat16", "int8", "uint8", "int8_rowwise", "int4_rowwise"
]
ELEMENT_TYPES: tuple[ElementType, ...] = get_args(ElementType)
ROWWISE_TYPES = ELEMENT_TYPES[-2:]

# A NumPy array or a PyTorch tensor. IDs may also be a sequence of Python integers.
ArrayLike: TypeAlias = Any


def _is_tensor(value: ArrayLike) -> bool:
    return hasattr(value, "detach")


@contextlib.contextmanager
def about(subject: object) -> Iterator[None]:
    """Puts `subject` before the message of any refusal."""
    try:
        yield
    except InvalidArgumentError as error:
        raise InvalidArgumentError(f"{subject}: {error}") from None


def _refuse_masked(value: ArrayLike) -> None:
    if is_masked(value) or (isinstance(value, list | tuple) and any(map(is_masked, value))):
        raise InvalidArgumentError("the array has masked values, and Sheaf has no nulls")


def _as_array(value: ArrayLike) -> NDArray[Any]:
    _refuse_masked(value)
    # It is a method in Polars. NumPy would fill the nulls in, for a dictionary column with other values.
    nulls = getattr(value, "null_count", 0)
    if isinstance(count := nulls() if callable(nulls) else nulls, int) and count:
        raise InvalidArgumentError(f"{count} of the values are null, and Sheaf has no nulls")
    return np.asarray(value)


def as_ids(ids: ArrayLike, subject: str | None = None) -> NDArray[np.uint64]:
    """A contiguous vector of IDs. A negative ID is its two's complement. Errors name the `subject`."""
    if subject is not None:
        with about(repr(subject)):
            return as_ids(ids)
    if isinstance(ids, list | tuple | range):
        # NumPy would make floats of a list that mixes negative and very large integers.
        return np.fromiter(map(_as_id, ids), np.uint64, len(ids))
    if isinstance(ids, bytearray | mmap.mmap) or (isinstance(ids, memoryview) and ids.itemsize == 1):
        raise InvalidArgumentError("IDs must be integers, not bytes: give them a type with np.frombuffer")
    array = _as_array(ids.detach().cpu() if _is_tensor(ids) else ids)
    if array.ndim == 0:
        raise InvalidArgumentError(f"IDs must be an array or a list of integers, not {type(ids).__name__}")
    # np.array([]) is float64, and holds no ID that could be wrong.
    if array.dtype.kind not in "iu" and array.size:
        raise InvalidArgumentError(f"IDs must be integers, not {array.dtype}")
    if array.ndim != 1:
        raise InvalidArgumentError(f"IDs must have one dimension, not the shape {array.shape}")
    plain = np.require(array, np.int64 if array.dtype.kind == "i" else np.uint64, ["C", "A"])
    return plain.view(np.uint64)


def as_weights(weights: ArrayLike) -> NDArray[np.float32]:
    """A contiguous vector of float32."""
    try:
        array = _as_array(weights.detach().float().cpu() if _is_tensor(weights) else weights)
    except InvalidArgumentError:
        raise
    except ValueError as error:
        raise InvalidArgumentError(str(error)) from None
    if not np.can_cast(array.dtype, np.float32, "same_kind"):
        raise InvalidArgumentError(f"they must be real numbers, not {array.dtype}")
    if array.ndim > 1:
        raise InvalidArgumentError(f"they must be a vector, not of the shape {array.shape}")
    if not (isinstance(weights, np.ndarray | list | tuple) or _is_tensor(weights)) and np.isnan(array).any():
        raise InvalidArgumentError("a NaN in them may stand for a null, and Sheaf has no nulls")
    return as_float32(array)


def as_float32(values: NDArray[Any]) -> NDArray[np.float32]:
    """A contiguous array, with each value rounded. One that would become infinite is refused."""
    if values.itemsize <= np.dtype(np.float32).itemsize:
        return np.ascontiguousarray(values, np.float32)
    with np.errstate(over="ignore"):
        rounded = np.ascontiguousarray(values, np.float32)
    if (infinite := np.isinf(rounded)).any() and (lost := infinite & np.isfinite(values)).any():
        raise InvalidArgumentError(f"{values.flat[lost.argmax()]!s} is too large for float32")
    return rounded


def element_type_number(name: str) -> int:
    if name not in ELEMENT_TYPES:
        raise InvalidArgumentError(f"dtype must be one of {ELEMENT_TYPES}, not {name!r}")
    return ELEMENT_TYPES.index(name)


def check_matrix(vectors: ArrayLike) -> None:
    """Refuses whatever cannot be sliced into rows of plain values."""
    if not getattr(vectors, "shape", ()):
        hint = ": pass its .weight" if hasattr(vectors, "weight") else ", alone or in a tuple (ids, vectors)"
        raise InvalidArgumentError(
            f"got {type(vectors).__name__}, but vectors must be a NumPy array or a PyTorch tensor{hint}"
        )
    if not _is_tensor(vectors):
        return
    if hasattr(vectors, "full_tensor"):
        raise InvalidArgumentError("the tensor is distributed: let each rank write its own rows to a Draft")
    if vectors.is_quantized:
        raise InvalidArgumentError(
            "the tensor is quantized: publish its checkpoint, or packed rows with dtype="
        )
    if vectors.is_meta or str(vectors.layout) != "torch.strided":
        raise InvalidArgumentError("the tensor is sparse or has no data: make a plain one first")


def as_destination(matrix: ArrayLike) -> tuple[NDArray[Any], int]:
    """A NumPy view of the same memory, with int16 standing for bfloat16, and the element type's number."""
    with about("out"):
        check_matrix(matrix)
        tensor = _is_tensor(matrix)
        if not (matrix.is_cpu and not matrix.requires_grad if tensor else isinstance(matrix, np.ndarray)):
            raise InvalidArgumentError("give NumPy arrays, or tensors in main memory that need no gradient")
        name = str(matrix.dtype).removeprefix("torch.")
        number = element_type_number(name)
    if not tensor:
        return np.asarray(matrix).view(np.int16 if name == "bfloat16" else matrix.dtype), number
    import torch

    return (matrix.view(torch.int16) if name == "bfloat16" else matrix).numpy(), number


def _as_id(value: Any) -> int:
    # A list of bools is a mask, and its IDs would be 0 and 1.
    if isinstance(value, bool) or (_is_tensor(value) and str(value.dtype) == "torch.bool"):
        raise InvalidArgumentError("IDs must be integers, not bool")
    if isinstance(value, np.ndarray):
        _refuse_masked(value)
    try:
        number = operator.index(value)
    except TypeError:
        raise InvalidArgumentError(f"IDs must be integers, not {type(value).__name__}") from None
    if not -(2**63) <= number < 2**64:
        raise InvalidArgumentError(f"the ID {number} does not fit in 64 bits")
    return number % 2**64


def _check_plain(vectors: ArrayLike) -> None:
    """NumPy would fill the nulls of an Arrow or Polars object, and widen the columns of a mixed frame."""
    if isinstance(vectors, list | tuple):
        return
    types = [vectors.dtype] if hasattr(vectors, "dtype") else list(getattr(vectors, "dtypes", [None]))
    # TensorFlow's types are not NumPy's, but each stands for one.
    plain = all(isinstance(each, np.dtype) or hasattr(each, "as_numpy_dtype") for each in types)
    if not plain or len({*types}) > 1:
        raise InvalidArgumentError(
            f"this {type(vectors).__name__} may have nulls or values of several types, and Sheaf converts "
            "nothing: pass a NumPy array"
        )


def packed_dim(declared: ElementType, found: str, columns: int) -> int:
    """The dimension of a row-wise type whose rows are `columns` values of the type `found`."""
    if found != "uint8":
        raise InvalidArgumentError(
            f"the vectors are {found}, but packed rows of {declared} are uint8; "
            "dtype never converts, but cast does"
        )
    return _native.packed_dim(element_type_number(declared), columns)


def as_rows(
    vectors: ArrayLike, declared: ElementType | None, narrows: bool = False
) -> tuple[NDArray[np.uint8], int, ElementType]:
    """The bytes of a matrix, little-endian and row by row, with its dimension and element type.

    `declared` names the type of raw bits: 2-byte integers or voids that hold bfloat16 or float16, or uint8
    that holds packed rows. With `narrows`, float64 is rounded to float32.
    """
    if _is_tensor(vectors):
        import torch

        tensor = vectors.detach().cpu()
        found = str(tensor.dtype).removeprefix("torch.")
        # NumPy lacks some of PyTorch's types, so only the bits go across.
        bits = {1: torch.int8, 2: torch.int16}.get(tensor.element_size(), tensor.dtype)
        array = tensor.view(bits).numpy()
    else:
        _check_plain(vectors)
        array = _as_array(vectors)
        found = array.dtype.name
    if array.ndim != 2:
        raise InvalidArgumentError(f"vectors must have the shape [rows, dim], not {array.shape}")

    if narrows and found == "float64":
        array, found = as_float32(array), "float32"
    if declared in ROWWISE_TYPES:
        dim = packed_dim(declared, found, array.shape[1])
        return np.ascontiguousarray(array).view(np.uint8), dim, declared
    raw = found in ("int16", "uint16", "void16")
    if raw and declared in ("bfloat16", "float16"):
        found = declared
    if declared not in (None, found):
        raise InvalidArgumentError(
            f"the vectors are {found}, not {declared}; dtype never converts, but cast does"
        )
    for element_type in ELEMENT_TYPES:
        if element_type == found:
            if array.dtype.byteorder == ">":
                array = array.byteswap()
            return np.ascontiguousarray(array).view(np.uint8), array.shape[1], element_type
    hint = "pass dtype='bfloat16' if that is what they hold" if raw else "convert them yourself first"
    if found == "float64":
        hint += ", or publish with cast='float32'"
    raise InvalidArgumentError(f"vectors must be {', '.join(ELEMENT_TYPES[:-2])}, not {found}: {hint}")
