"""An etcd that is shared with others, and has authentication on."""

import functools
import subprocess

from tests.scenarios.support import Cluster, new_rows


def run_etcdctl(cluster: Cluster, command: str, *names: str) -> subprocess.CompletedProcess[str]:
    certs = cluster.path / "certs" / "etcd"
    members = ",".join(
        f"https://{cluster.processes()[name]['address']}" for name in names or cluster.names("etcd")
    )
    files = f"--cacert={certs}/ca.pem", f"--cert={certs}/controller.pem", f"--key={certs}/controller.key"
    options = f"--endpoints={members}", "--dial-timeout=60s", "--command-timeout=60s", *files
    return subprocess.run(
        ["etcdctl", *options, *command.split()], capture_output=True, text=True, check=False
    )


def test_controllers_need_no_rights_beyond_their_prefix(cluster: Cluster) -> None:
    etcdctl = functools.partial(run_etcdctl, cluster)
    cluster.kill(*cluster.names("controller"))
    for command in (
        "user add root --no-password",
        "user grant-role root root",
        "user add controller --no-password",  # the certificate's common name
        "role add sheaf",
        "role grant-permission sheaf --prefix readwrite /sheaf/",
        "user grant-role controller sheaf",
        "auth enable",
    ):
        done = etcdctl(command)
        assert done.returncode == 0, done
    assert "permission denied" in etcdctl("get /other").stderr
    assert etcdctl("get /sheaf/leader --keys-only").returncode == 0
    cluster.start(*cluster.names("controller"))

    tables = {"t": new_rows(range(10))}
    cluster.assert_serves(cluster.publish(tables), tables)
    cluster.await_health()
