"""The client of Sheaf, a versioned, sharded embedding lookup service.

sheaf.publish("cluster", {"user": (ids, vectors)})
with sheaf.Client("cluster") as client:
    rows = client.lookup({"user": ids[:10]})["user"]
"""

from sheaf._arrays import ElementType
from sheaf._native import __version__
from sheaf.client import Client, Jagged, LookupOptions, Pooled, Reader, TableInfo, VersionInfo
from sheaf.erasure import Erased, erase, lift_erasure
from sheaf.errors import (
    ConflictError,
    DeadlineExceededError,
    InvalidArgumentError,
    NotFoundError,
    OverloadedError,
    PermissionDeniedError,
    SheafError,
    UnavailableError,
    UnknownOutcomeError,
    UnknownTableError,
    VersionUnavailableError,
)
from sheaf.metrics import ClientMetrics, Peer
from sheaf.parquet import ParquetTable
from sheaf.publishing import WholePublishOptions, publish, publish_files, publish_parquet, seal
from sheaf.result import LookupResult, RowStatus, Timing
from sheaf.rollout import (
    ModelInfo,
    discard,
    drop_model,
    keep_versions,
    models,
    pin,
    promote,
    rollback,
    unpin,
    watch_models,
)
from sheaf.verifying import verify, verify_files
from sheaf.writer import Draft, Drop, PartWriter, Patch, PublishOptions, Replace

__all__ = [
    "Client",
    "ClientMetrics",
    "ConflictError",
    "DeadlineExceededError",
    "Draft",
    "Drop",
    "ElementType",
    "Erased",
    "InvalidArgumentError",
    "Jagged",
    "LookupOptions",
    "LookupResult",
    "ModelInfo",
    "NotFoundError",
    "OverloadedError",
    "ParquetTable",
    "PartWriter",
    "Patch",
    "Peer",
    "PermissionDeniedError",
    "Pooled",
    "PublishOptions",
    "Reader",
    "Replace",
    "RowStatus",
    "SheafError",
    "TableInfo",
    "Timing",
    "UnavailableError",
    "UnknownOutcomeError",
    "UnknownTableError",
    "VersionInfo",
    "VersionUnavailableError",
    "WholePublishOptions",
    "__version__",
    "discard",
    "drop_model",
    "erase",
    "keep_versions",
    "lift_erasure",
    "models",
    "pin",
    "promote",
    "publish",
    "publish_files",
    "publish_parquet",
    "rollback",
    "seal",
    "unpin",
    "verify",
    "verify_files",
    "watch_models",
]
