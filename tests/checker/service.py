"""The service as its users see it: the `sheaf` command and, for a local cluster, its processes."""

import json
import os
import re
import select
import shutil
import signal
import subprocess
import time
import tomllib
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

ROOT = Path(__file__).parents[2]
PROGRAMS = Path(os.environ.get("SHEAF_PROGRAMS", ROOT / "build" / "release"))

# Far more than any machine needs. Nothing depends on how much of it is used.
PATIENCE_S = 120
MODEL_COMMANDS = (
    *("publish", "draft", "rollback", "rebalance", "promote", "erase"),
    *("lookup", "explain", "versions", "verify", "export", "plan"),
)


@dataclass(frozen=True)
class Reply:
    exit_code: int
    out: str
    err: str

    @property
    def code(self) -> str:
        """The name of the error, or "ok", or "killed" if the command said nothing."""
        if self.exit_code == 0:
            return "ok"
        named = re.findall(r"^sheaf: (\w+): ", self.err, re.MULTILINE)
        return str(named[-1]) if named else "killed" if self.exit_code < 0 else "unexplained"

    def json(self) -> Any:
        if self.exit_code != 0:
            raise RuntimeError(f"sheaf exited with {self.exit_code}: {self.err}")
        return json.loads(self.out)


def spawn(*words: object) -> subprocess.Popen[str]:
    command = [str(word) for word in (PROGRAMS / "sheaf", *words)]
    pipe = subprocess.PIPE
    return subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=pipe, stderr=pipe, text=True)


def finish(process: subprocess.Popen[str]) -> Reply:
    """Each step of a rolling restart has the time of a whole command."""
    steps, give_up = 0, time.monotonic() + PATIENCE_S
    while True:
        try:
            out, err = process.communicate(timeout=1)
            return Reply(process.returncode, out, err)
        except subprocess.TimeoutExpired as so_far:
            if (begun := (so_far.stderr or b"").count(b"Restarting")) > steps:
                steps, give_up = begun, time.monotonic() + PATIENCE_S
        if time.monotonic() > give_up:
            process.kill()
            out, err = process.communicate()
            return Reply(process.returncode, out, f"{err}\nsheaf: hung: no end after {PATIENCE_S} s")


def has_stopped(pid: int) -> bool:
    """Or has ended. Threads run on after SIGSTOP, until they are scheduled to take the signal."""
    try:
        states = [status.read_text() for status in Path(f"/proc/{pid}/task").glob("*/status")]
    except OSError:  # a thread has just ended
        return False
    return all(re.search(r"\nState:\t[TtZX]", state) for state in states)


def eventually(condition: Callable[[], object], patience_s: float = PATIENCE_S, every_s: float = 0.1) -> bool:
    give_up = time.monotonic() + patience_s
    while not condition():
        if time.monotonic() > give_up:
            return False
        time.sleep(every_s)
    return True


class Service:
    """Any cluster, by its folder or its client file. Commands that name no model get `model`."""

    def __init__(self, path: Path, model: str = "default") -> None:
        self.path = path
        self.model = model

    def begin(self, command: str, *words: object) -> subprocess.Popen[str]:
        verbs = command.split()
        if self.model != "default" and verbs[0] in MODEL_COMMANDS and "--model" not in words:
            words = ("--model", self.model, *words)
        return spawn(*verbs, "--cluster", self.path, "--json", *words)

    def ask(self, command: str, *words: object) -> Reply:
        return finish(self.begin(command, *words))

    def has_reached_leader(self, process: subprocess.Popen[str]) -> bool:
        """Until then a command says nothing, and has no more connections than there are controllers."""
        if select.select([process.stderr], [], [], 0)[0]:
            return True
        config = self.path / "client.toml" if self.path.is_dir() else self.path
        try:
            files = [os.readlink(link) for link in Path(f"/proc/{process.pid}/fd").iterdir()]
        except OSError:  # it has just closed one, or ended
            return False
        controllers = tomllib.loads(config.read_text())["controllers"]
        return sum(file.startswith("socket:") for file in files) > len(controllers)


def is_healthy(status: dict[str, Any]) -> bool:
    return bool(
        status["leader"]
        and not status["awaited"]
        and status["under_replicated"] == 0
        and status["unavailable"] == 0
        and all(node["state"] not in ("down", "behind", "draining") for node in status["nodes"])
        and all(router["state"] == "up" for router in status["routers"])
    )


def version_of(status: dict[str, Any], model: str) -> int:
    """The current one, or 0."""
    if model == "default":
        return int(status["version"])
    return next((int(each["version"]) for each in status["models"] if each["name"] == model), 0)


def seats_of(status: dict[str, Any]) -> list[list[str]]:
    """The names of each shard's replicas."""
    shards = sorted({node["shard"] for node in status["nodes"]} - {None})
    return [[node["name"] for node in status["nodes"] if node["shard"] == shard] for shard in shards]


class LocalCluster(Service):
    def manage(self, verb: str, *words: object) -> Reply:
        return finish(spawn("cluster", verb, "--dir", self.path, "--json", *words))

    def processes(self) -> dict[str, dict[str, Any]]:
        return {process["name"]: process for process in self.manage("ps").json()}

    def names(self, *roles: str) -> list[str]:
        return [name for name, process in self.processes().items() if process["role"] in roles]

    def up(self, *options: object) -> None:
        self.manage("up", *options).json()

    def remove(self) -> None:
        """Stops it, and leaves only its logs and configuration."""
        self.manage("down")
        for folder in ("data", "backups"):
            shutil.rmtree(self.path / folder, ignore_errors=True)

    def start(self, *names: str) -> None:
        self.manage("start", *names).json()

    def kill(self, *names: str) -> None:
        self.manage("stop", "--kill", *names).json()

    def signal(self, number: signal.Signals, *names: str) -> None:
        """After SIGSTOP, returns once they answer nothing and their folders can no longer change."""
        processes = self.processes()
        pids = [pid for name in names if (pid := processes[name]["pid"])]
        for pid in pids:
            os.kill(pid, number)
        if number == signal.SIGSTOP and not eventually(lambda: all(map(has_stopped, pids)), every_s=0.001):
            raise RuntimeError(f"not all of {names} have paused")

    def data(self, name: str) -> Path:
        return self.path / "data" / name

    def config(self, name: str) -> Path:
        return self.path / "config" / f"{name}.toml"

    def log_tail(self, name: str) -> str:
        return "\n".join((self.path / "logs" / f"{name}.log").read_text(errors="replace").splitlines()[-5:])

    def configure(self, settings: dict[str, str]) -> None:
        """Adds a line of TOML to the files of each role or process named, and restarts those processes."""
        changed = set()
        for whose, line in settings.items():
            for name in self.names(whose) or [whose]:
                self.config(name).write_text(f"{self.config(name).read_text()}\n{line}\n")
                changed.add(name)
        self.kill(*sorted(changed))
        self.up()

    # These are for stopped processes.

    def wipe(self, name: str) -> None:
        shutil.rmtree(self.data(name), ignore_errors=True)

    def back_up(self, name: str) -> None:
        shutil.rmtree(self._backup(name), ignore_errors=True)
        shutil.copytree(self.data(name), self._backup(name))

    def restore(self, name: str) -> None:
        self.wipe(name)
        shutil.copytree(self._backup(name), self.data(name), dirs_exist_ok=True)

    def discard_backups(self) -> None:
        shutil.rmtree(self.path / "backups")

    def has_backup(self, name: str) -> bool:
        return self._backup(name).exists()

    def _backup(self, name: str) -> Path:
        return self.path / "backups" / name
