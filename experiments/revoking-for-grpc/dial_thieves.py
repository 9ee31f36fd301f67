"""Whom three TLS libraries take for a router, with each file that a gRPC caller could be given.

Usage: dial_thieves.py SHEAF EMPTY_FOLDER
It needs grpcio, grpcurl, java and openssl, and dials only its own servers.
"""

import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import grpc

JAVA = """
import java.security.KeyStore; import java.security.cert.CertificateFactory; import javax.net.ssl.*;
class Dial { public static void main(String[] a) throws Exception {
  var store = KeyStore.getInstance("PKCS12"); store.load(null, null); int n = 0;
  var file = new java.io.FileInputStream(a[0]);
  for (var c : CertificateFactory.getInstance("X.509").generateCertificates(file))
    store.setCertificateEntry("c" + n++, c);
  var trust = TrustManagerFactory.getInstance("PKIX"); trust.init(store);
  var tls = SSLContext.getInstance("TLS"); tls.init(null, trust.getTrustManagers(), null);
  var socket = (SSLSocket) tls.getSocketFactory().createSocket("127.0.0.1", Integer.parseInt(a[1]));
  var how = socket.getSSLParameters(); how.setEndpointIdentificationAlgorithm("HTTPS");
  how.setApplicationProtocols(new String[] {"h2"}); socket.setSSLParameters(how); socket.startHandshake();
} }"""

sheaf, folder = Path(sys.argv[1]).resolve(), Path(sys.argv[2])


def run(*command: object) -> subprocess.CompletedProcess[str]:
    return subprocess.run(list(map(str, command)), cwd=folder, capture_output=True, text=True, timeout=60)


def text(*names: str) -> bytes:
    return b"".join((folder / name).read_bytes() for name in names)


def accepted(trusted: bytes, holder: str) -> dict[str, bool]:
    (folder / "trusted").write_bytes(trusted)
    server = grpc.server(ThreadPoolExecutor(1), options=[("grpc.so_reuseport", 0)])
    pair = text(f"{holder}.key"), text(f"{holder}.pem")
    port = server.add_secure_port("127.0.0.1:0", grpc.ssl_server_credentials([pair]))
    server.start()
    trust, address = grpc.ssl_channel_credentials(trusted), f"127.0.0.1:{port}"
    with grpc.secure_channel(address, trust, [("grpc.enable_http_proxy", 0)]) as channel:
        code = channel.unary_unary("/a/b").future(b"", timeout=30).code()
    found = {
        "grpcio": code == grpc.StatusCode.UNIMPLEMENTED,
        "Go": "reflection" in run("grpcurl", "-cacert", "trusted", address, "list").stderr,
        "Java": run("java", "Dial.java", "trusted", port).returncode == 0,
    }
    server.stop(None).wait()
    return found


(folder / "Dial.java").write_text(JAVA)
run(sheaf, "certs", "--dir", ".")
for name in ("leaked", "renewed"):
    run(sheaf, "certs", "--dir", ".", "--name", name, "--right", "router")
run(sheaf, "certs", "--dir", ".", "--revoke", "leaked.pem")
STAPLED = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -noenc -CA grpc-ca.crt -CAkey ca.key"
STAPLED += " -subj /CN=stapled -keyout stapled.key -out stapled.pem -addext basicConstraints=CA:FALSE"
STAPLED += " -addext subjectAltName=IP:127.0.0.1 -addext tlsfeature=status_request"
run(*STAPLED.split())
for option, files, holders in (
    ("the authority", ["grpc-ca.crt"], ["router", "leaked", "node", "stapled"]),
    ("with its list", ["ca.pem"], ["router", "leaked"]),
    ("the router's own certificate", ["router.pem"], ["router", "leaked", "renewed"]),
):
    for holder in holders:
        print(option, holder, accepted(text(*files), holder), sep=" | ", flush=True)
