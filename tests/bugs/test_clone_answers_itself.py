import re
import subprocess
import sys
from pathlib import Path

import pytest

from tests.bugs.support import StillBrokenError, must_hold
from tests.checker.service import PROGRAMS, eventually
from tests.scenarios.namespaces import run_in_namespaces, set_up_namespaces
from tests.scenarios.support import Cluster

NAME = "shard-0-0"


def restart_beside_a_clone(scratch: Path) -> None:
    """Leaves the machine that ends up with the name in a file."""
    set_up_namespaces()
    cluster = Cluster(scratch)
    cluster.up("--shards", 1, "--routers", 0)
    port = cluster.processes()[NAME]["address"].split(":")[1]
    cluster.kill(NAME)
    text = f'advertise = "localhost:{port}"\n{cluster.config(NAME).read_text()}'
    cluster.config(NAME).write_text(text)
    text = text.replace(f"data/{NAME}", "data/clone").replace(f'machine = "{NAME}"', 'machine = "clone"')
    text = re.sub(r"(?m)^(http_)?listen = .*\n", "", text)
    cluster.config("clone").write_text(f'listen = "127.0.0.2:{port}"\n{text}')
    (scratch / "hosts").write_text("127.0.0.2 localhost\n")
    script = 'mount --bind "$0" /etc/hosts && exec "$1" shard --config "$2"'
    arguments = [scratch / "hosts", PROGRAMS / "sheaf", cluster.config("clone")]

    def machine() -> str:
        return str(next(node["machine"] for node in cluster.status()["nodes"] if node["name"] == NAME))

    with subprocess.Popen(["unshare", "--mount", "sh", "-c", script, *arguments]) as clone:
        assert eventually(lambda: machine() == "clone")
        cluster.start(NAME)
        eventually(lambda: machine() != "clone", 5)
        eventually(lambda: machine() == "clone", 5)
        (scratch / "winner").write_text(machine())
        clone.kill()
    cluster.remove()


# Not strict: which of the two speaks first is a race.
@pytest.mark.xfail(
    strict=False, raises=StillBrokenError, reason="the leader keeps the process that it heard first"
)
def test_the_node_that_others_reach_gets_its_name_back(tmp_path: Path) -> None:
    run_in_namespaces("tests.bugs.test_clone_answers_itself", tmp_path)
    winner = (tmp_path / "winner").read_text()
    must_hold(winner == NAME, winner)


if __name__ == "__main__":
    restart_beside_a_clone(Path(sys.argv[1]))
