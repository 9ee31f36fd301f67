"""SeaweedFS on loopback, and a relay in front of it through which a test can meddle."""

import contextlib
import http.client
import http.server
import json
import ssl
import subprocess
import threading
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path
from urllib.parse import quote

from tests.interfaces.support import ENVIRONMENT, PATIENCE_S, ROOT, held_port, run, wait_until

HOST = "127.0.0.1"
KEY_ID, SECRET = "test", "secret/for+tests"
BUCKET = "models"


@dataclass
class Reply:
    status: int
    headers: dict[str, str]
    body: bytes


class Store:
    def __init__(self, port: int) -> None:
        self.port = port

    def environment(self, port: int | None = None) -> dict[str, str]:
        """It has none of the caller's own AWS settings or proxies."""
        kept = {name: value for name, value in ENVIRONMENT.items() if not name.startswith("AWS_")}
        endpoint = f"http://{HOST}:{port or self.port}"
        return kept | {
            "AWS_ENDPOINT_URL": endpoint,
            "AWS_ACCESS_KEY_ID": KEY_ID,
            "AWS_SECRET_ACCESS_KEY": SECRET,
            "no_proxy": "*",
        }

    def send(self, method: str, key: str, body: bytes = b"") -> bool:
        signing = ["--aws-sigv4", "aws:amz:us-east-1:s3", "--user", f"{KEY_ID}:{SECRET}"]
        headers = [
            "-H",
            "x-amz-content-sha256: UNSIGNED-PAYLOAD",
            "-H",
            "Content-Type: application/octet-stream",
        ]
        url = f"http://{HOST}:{self.port}/{BUCKET}/{quote(key)}"
        command = ["curl", "-sf", "-X", method, *signing, *headers, "--data-binary", "@-", url]
        done = subprocess.run(
            command, input=body, env=self.environment(), capture_output=True, timeout=PATIENCE_S
        )
        return done.returncode == 0

    def upload(self, folder: Path, prefix: str) -> str:
        for file in folder.rglob("*"):
            if file.is_file():
                assert self.send("PUT", f"{prefix}/{file.relative_to(folder)}", file.read_bytes())
        return f"s3://{BUCKET}/{prefix}"

    @contextlib.contextmanager
    def relay(
        self,
        meddle: Callable[[str, dict[str, str], Callable[[], Reply]], Reply],
        certificate: Path | None = None,
    ) -> Iterator[dict[str, str]]:
        """Yields its environment. `meddle` gets the URL, the headers, and a way to ask the store."""
        port = self.port

        class Handler(http.server.BaseHTTPRequestHandler):
            def do_GET(self) -> None:
                headers = dict(self.headers)

                def forward() -> Reply:
                    with contextlib.closing(http.client.HTTPConnection(HOST, port)) as connection:
                        connection.request("GET", self.path, headers=headers)
                        answer = connection.getresponse()
                        return Reply(answer.status, dict(answer.headers), answer.read())

                reply = meddle(self.path, headers, forward)
                self.send_response(reply.status)
                for name, value in ({"Content-Length": str(len(reply.body))} | reply.headers).items():
                    if name != "Transfer-Encoding":
                        self.send_header(name, value)
                self.end_headers()
                self.wfile.write(reply.body)

            def log_message(self, format: str, *arguments: object) -> None:
                pass

        with http.server.ThreadingHTTPServer((HOST, 0), Handler) as server:
            environment = self.environment(server.server_port)
            if certificate is not None:
                context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
                context.load_cert_chain(certificate, certificate.with_suffix(".key"))
                server.socket = context.wrap_socket(server.socket, server_side=True)
                environment["AWS_ENDPOINT_URL"] = f"https://{HOST}:{server.server_port}"
            threading.Thread(target=server.serve_forever, args=(0.05,)).start()
            try:
                yield environment
            finally:
                server.shutdown()


@contextlib.contextmanager
def running_store(folder: Path) -> Iterator[Store]:
    spec = Path(__file__).with_name("s3-server.yml")
    prefix = run(ROOT / "scripts" / "python-env.sh", spec, timeout=5 * PATIENCE_S).strip()
    credentials = [{"accessKey": KEY_ID, "secretKey": SECRET}]
    identity = {"name": "test", "credentials": credentials, "actions": ["Admin", "Read", "Write", "List"]}
    (folder / "s3.json").write_text(json.dumps({"identities": [identity]}))
    names = [f"{part}.port{kind}" for part in ("s3", "master", "volume", "filer") for kind in ("", ".grpc")]
    holders = contextlib.ExitStack()
    ports = [held_port(holders, HOST) for _ in names]
    command = [f"{prefix}/bin/weed", "server", "-s3", f"-ip={HOST}", "-dir=.", "-s3.config=s3.json"]
    command += [
        "-master.telemetry=false",
        "-master.peers=none",
        "-s3.port.iceberg=0",
        "-master.volumeSizeLimitMB=1024",
        "-volume.max=16",
    ]
    command += ["-volume.minFreeSpace=0", "-filer.localSocket=filer.sock", "-s3.localSocket=s3.sock"]
    command += [f"-{name}={port}" for name, port in zip(names, ports, strict=True)]
    with (
        holders,
        (folder / "log").open("w") as log,
        subprocess.Popen(command, cwd=folder, stdout=log, stderr=log) as weed,
    ):
        try:
            store = Store(ports[0])
            wait_until(lambda: weed.poll() is not None or store.send("PUT", ""))
            assert weed.poll() is None, (folder / "log").read_text()
            wait_until(lambda: store.send("PUT", "ready", b"yes"))
            yield store
        finally:
            weed.kill()
