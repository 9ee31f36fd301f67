"""Calls a router's gRPC service through grpcio."""

import importlib.util
import os
import sys
from pathlib import Path
from typing import Any, NoReturn

import grpc

from tests.interfaces.support import DEADLINE_MS, ROOT, Cluster, run


def load_messages(folder: Path) -> Any:
    """Compiles the .proto into `folder`, and imports it."""
    run("protoc", f"-I{ROOT}/proto/sheaf/v1", f"--python_out={folder}", "lookup.proto")
    spec = importlib.util.spec_from_file_location("lookup_pb2", folder / "lookup_pb2.py")
    assert spec is not None
    assert spec.loader is not None
    module = importlib.util.module_from_spec(spec)
    spec.loader.exec_module(module)
    return module


def exit_without_clean_up() -> NoReturn:
    """grpcio's threads can crash a program if they end while its exit frees OpenSSL's state."""
    sys.stdout.flush()
    os._exit(0)


def address_of(cluster: Cluster, router: int = 0) -> str:
    return str(cluster.processes("router")[router]["grpc_address"])


class Caller:
    def __init__(
        self, cluster: Cluster, messages: Any, identity: tuple[Path, Path] | None, router: int = 0
    ) -> None:
        certificate, key = (path.read_bytes() for path in identity) if identity else (None, None)
        credentials = grpc.ssl_channel_credentials(
            cluster.certificate("ca")[0].read_bytes(), key, certificate
        )
        options = [("grpc.max_receive_message_length", -1), ("grpc.enable_http_proxy", 0)]
        self.channel = grpc.secure_channel(address_of(cluster, router), credentials, options)
        self._messages = messages
        self.method = self.channel.unary_unary(
            "/sheaf.v1.Sheaf/Lookup",
            messages.LookupRequest.SerializeToString,
            messages.LookupResponse.FromString,
        )

    def request(self, *tables: tuple[str, Any], **fields: Any) -> Any:
        return self._messages.LookupRequest(
            tables=[{"table": name, "ids": ids} for name, ids in tables], **fields
        )

    def send(self, request: Any, timeout: float | None = DEADLINE_MS / 1000) -> Any:
        return self.method(request, timeout=timeout)

    def lookup(
        self, *tables: tuple[str, Any], timeout: float | None = DEADLINE_MS / 1000, **fields: Any
    ) -> Any:
        return self.send(self.request(*tables, **fields), timeout)

    def list_models(self) -> Any:
        return self.channel.unary_unary(
            "/sheaf.v1.Sheaf/ListModels", response_deserializer=self._messages.ListModelsResponse.FromString
        )(b"", timeout=DEADLINE_MS / 1000)

    def failure(self, *tables: tuple[str, Any], **fields: Any) -> str:
        """How a lookup fails: "CODE: message"."""
        try:
            self.lookup(*tables, **fields)
        except grpc.RpcError as error:
            return f"{error.code().name}: {error.details()}"
        raise AssertionError("the lookup succeeded")
