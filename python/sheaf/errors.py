"""The failures that Sheaf reports."""

import re
import shlex


class SheafError(Exception):
    """Any failure. `code` is Sheaf's name for its kind, such as "deadline_exceeded"."""

    code = "internal"


class InvalidArgumentError(SheafError, ValueError):
    """The request or the input is malformed, or above a limit. Sending it again will fail again."""

    code = "invalid_argument"


class UnknownTableError(SheafError, LookupError):
    """The version has no such table."""

    code = "unknown_table"


class NotFoundError(SheafError, LookupError):
    """There is no such model, version or draft, or the client's model was dropped."""

    code = "not_found"


class PermissionDeniedError(SheafError):
    """The certificate is not this cluster's, or lacks the right."""

    code = "permission_denied"


class ConflictError(SheafError):
    """A publish found another state than the one it assumed, and changed nothing."""

    code = "conflict"


class DeadlineExceededError(SheafError, TimeoutError):
    """No full answer came in time."""

    code = "deadline_exceeded"


class UnavailableError(SheafError):
    """No router, or no replica of some shard, can be reached."""

    code = "unavailable"


class OverloadedError(SheafError):
    """The lookup was refused early, because it would not have been answered in time."""

    code = "overloaded"


class VersionUnavailableError(SheafError):
    """The version asked for is retired or not published."""

    code = "version_unavailable"


class UnknownOutcomeError(SheafError):
    """A publish may or may not have happened. Repeat it with the same key."""

    code = "unknown_outcome"


_BY_CODE = {kind.code: kind for kind in SheafError.__subclasses__()} | {"too_large": InvalidArgumentError}
# The C++ library's hints name the command line's flags.
_FLAG = re.compile(r"(?<= )--(allow-[a-z-]+|as-is|base|cast|delta|dim|dtype|force|key|numbered|skip|table)\b")
_SKIPS = re.compile(r"(?: --skip (?:[\w.-]*[\w-]|'[^']*'(?:\\''[^']*')*))+")


def _patterns(flags: re.Match[str]) -> str:
    return f" skip={shlex.split(flags[0])[1::2]}"


def _keyword(flag: re.Match[str]) -> str:
    name = flag[1].replace("-", "_")
    if name in ("as_is", "delta", "force", "numbered") or name.startswith("allow_"):
        return f"{name}=True"
    return "tables=" if name == "table" else f"{name}="


def error_for(code: str, message: str) -> SheafError:
    """The exception for a failure of the C++ library."""
    message = _FLAG.sub(_keyword, _SKIPS.sub(_patterns, message))
    error = _BY_CODE.get(code, SheafError)(message)
    error.code = code
    return error
