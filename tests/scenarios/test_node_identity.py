"""Where a shard node gets its identity. One that cannot tell which node or machine it is does not start."""

import re
import subprocess
import sys
from pathlib import Path

from tests.checker.service import PATIENCE_S, PROGRAMS, eventually
from tests.scenarios.namespaces import run_in_namespaces, set_up_namespaces
from tests.scenarios.support import Cluster, new_rows


def refusal_of_a_node(config: Path, *flags: str) -> str:
    command = [str(PROGRAMS / "sheaf"), "shard", "--config", str(config), *flags]
    done = subprocess.run(command, capture_output=True, text=True, timeout=PATIENCE_S, check=False)
    assert done.returncode == 1
    return done.stderr


def test_a_node_does_not_start_while_another_answers_at_its_address(unstarted: Cluster) -> None:
    cluster = unstarted
    cluster.up("--shards", 1, "--routers", 0)
    address = cluster.processes()["shard-0-0"]["address"]
    text = cluster.config("shard-0-0").read_text().replace("data/shard-0-0", "data/clone")
    text = re.sub(r"(?m)^(http_)?listen = .*\n", "", text)
    cluster.config("clone").write_text(f'listen = "127.0.0.1:0"\nadvertise = "{address}"\n{text}')
    assert f"already answers at {address}" in refusal_of_a_node(cluster.config("clone"))


def test_flags_override_the_identity_in_the_file(cluster: Cluster) -> None:
    port = cluster.processes()["shard-0-0"]["address"].split(":")[1]
    cluster.kill("shard-0-0")
    config = cluster.config("shard-0-0")
    config.write_text(config.read_text().replace("data/shard-0-0", "data/pod"))
    assert "--name is required" in refusal_of_a_node(config, "--name", "")
    assert "--advertise must give an address" in refusal_of_a_node(config, "--advertise", "::")

    flags = ["--name=pod", "--advertise=localhost", "--machine=m7", "--zone=z7"]
    with subprocess.Popen([PROGRAMS / "sheaf", "shard", "--config", config, *flags]) as process:
        try:
            assert eventually(lambda: any(node["name"] == "pod" for node in cluster.status()["nodes"]))
        finally:
            process.kill()
    (node,) = (node for node in cluster.status()["nodes"] if node["name"] == "pod")
    assert (node["address"], node["machine"], node["zone"]) == (f"localhost:{port}", "m7", "z7")


def start_under_a_containers_own_boot_id(scratch: Path) -> None:
    set_up_namespaces()
    (scratch / "boot_id").write_text("made up by the runtime\n")
    subprocess.run(["mount", "--bind", scratch / "boot_id", "/proc/sys/kernel/random/boot_id"], check=True)
    cluster = Cluster(scratch)
    cluster.up("--shards", 1, "--routers", 1)
    assert cluster.publish({"t": new_rows(range(10))}) == 1

    cluster.kill("shard-0-0")
    config = cluster.config("shard-0-0")
    config.write_text(re.sub(r"(?m)^machine = .*\n", "", config.read_text()))
    assert "machine" in refusal_of_a_node(config)
    cluster.remove()


def test_a_container_that_hides_the_kernels_identity_must_name_its_machine(tmp_path: Path) -> None:
    run_in_namespaces("tests.scenarios.test_node_identity", tmp_path)


if __name__ == "__main__":
    start_under_a_containers_own_boot_id(Path(sys.argv[1]))
