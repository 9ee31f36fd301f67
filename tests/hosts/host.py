"""A stand-in for a machine: an address in its own network namespace, its own disk, and its own wall clock."""

import fcntl
import json
import os
import struct
import subprocess
import sys
from pathlib import Path

from tests.checker.service import PROGRAMS

BRIDGE = "switch"
CLIENTS_ADDRESS = "192.0.2.254"
DISK_BYTES = 2 << 30
# Stops an ext4 file system at once, without writing its journal or its data.
EXT4_IOC_SHUTDOWN = 0x8004587D
EXT4_GOING_FLAGS_NOLOGFLUSH = 2


def run(*words: object, text: str | None = None) -> None:
    subprocess.run([str(word) for word in words], input=text, text=True, check=True)


def enter_namespaces() -> None:
    """Starts this program again, so that whatever it then starts or mounts goes away with it."""
    if os.getpid() != 1:
        unshare = ["unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"]
        os.execvp(unshare[0], [*unshare, sys.executable, *sys.orig_argv[1:]])


def make_switch() -> None:
    """After `enter_namespaces` only."""
    run("ip", "link", "set", "lo", "up")
    for scratch in ("/run", "/dev/shm"):  # libfaketime leaves files in the latter
        run("mount", "-t", "tmpfs", "none", scratch)
    run("ip", "link", "add", BRIDGE, "up", "type", "bridge")
    run("ip", "address", "add", f"{CLIENTS_ADDRESS}/24", "dev", BRIDGE)


def library(name: str) -> str:
    return str(next(Path("/usr/lib").glob(f"*/**/{name}")))


class Host:
    def __init__(self, number: int, logs: Path) -> None:
        self.name = f"host{number}"
        self.zone = f"zone{number % 3}"
        self.address = f"192.0.2.{number + 1}"
        self.disk = Path("/run") / self.name
        self.commands: dict[str, list[object]] = {}  # by the name of the process
        self.clock_offset_s = 0  # these two apply to Sheaf's processes from their next start
        self.ignore_syncs = False
        self._logs = logs
        # Not `ip netns exec`: its copy of the mounts would keep other hosts' disks alive through a power cut.
        self._enter = ["nsenter", f"--net=/run/netns/{self.name}"]
        self._image = self.disk.with_suffix(".image")
        self._processes: dict[str, subprocess.Popen[bytes]] = {}

        # The fault injector makes the namespace, since it will touch no other.
        injector = PROGRAMS / "sheaf-faults"
        self._injector = subprocess.Popen(
            [injector, "enter", injector, "serve"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
        )
        self._tell_injector("clear")
        run("ip", "netns", "attach", self.name, self._injector.pid)
        run("ip", "link", "add", self.name, "type", "veth", "peer", "name", "wire", "netns", self.name)
        run("ip", "link", "set", self.name, "master", BRIDGE, "up")
        inside = f"address add {self.address}/24 dev wire\nlink set wire up\nlink set lo up\n"
        run("ip", "-n", self.name, "-batch", "-", text=inside)
        self.disk.mkdir()
        self._image.touch()
        os.truncate(self._image, DISK_BYTES)
        run("mkfs.ext4", "-q", self._image)

    def configure(self, name: str, program: Path, role: str, settings: dict[str, object]) -> None:
        path = self._logs / f"{name}.toml"
        write_toml(path, {"name": name, "machine": self.name, "zone": self.zone, **settings})
        self.commands[name] = [program, role, "--config", path]

    def boot(self) -> None:
        run("mount", "-o", "loop,commit=60", self._image, self.disk)
        preloads = [library("libfaketimeMT.so.1")] if self.clock_offset_s else []
        preloads += [library("libeatmydata.so")] if self.ignore_syncs else []
        environment = [f"LD_PRELOAD={' '.join(preloads)}", f"FAKETIME={self.clock_offset_s:+d}"]
        environment += ["FAKETIME_DONT_FAKE_MONOTONIC=1", "FAKETIME_FORCE_MONOTONIC_FIX=0"]
        for name, command in self.commands.items():
            words = [*self._enter, "env", *environment, *map(str, command)]
            with (self._logs / f"{name}.log").open("a") as log:
                self._processes[name] = subprocess.Popen(words, stdout=log, stderr=log)

    def pin(self, cores: list[int]) -> None:
        """For the processes that start from now on."""
        self._enter = ["taskset", "-c", ",".join(map(str, cores)), *self._enter]

    def set_mtu(self, mtu: int) -> None:
        """Packets then cross the wire one by one, so that a loss takes one of them and not 64 KB."""
        run("ip", "link", "set", self.name, "mtu", mtu)
        run("ip", "-n", self.name, "link", "set", "wire", "mtu", mtu, "gso_max_segs", 1)

    def exited(self) -> list[str]:
        return [name for name, process in self._processes.items() if process.poll() is not None]

    def kill(self) -> None:
        for process in self._processes.values():
            process.kill()

    def lose_unsynced_writes(self) -> None:
        """After `kill`, which is apart so that many hosts can stop at nearly one instant."""
        while self._processes:
            self._processes.popitem()[1].wait()
        folder = os.open(self.disk, os.O_RDONLY)
        fcntl.ioctl(folder, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
        os.close(folder)
        run("umount", self.disk)

    def drop_incoming(self, senders: list[str], percent: float = 100) -> None:
        """Replaces the last such rule. With no senders, nothing is dropped."""
        run(*self._enter, "nft", "-f", "-", text=loss_rules(senders, percent))

    def delay_incoming(self, delay_ms: float) -> None:
        self._tell_injector("clear")
        if delay_ms:
            self._tell_injector(f"delay slow any any {delay_ms}")

    def _tell_injector(self, line: str) -> None:
        assert self._injector.stdin
        assert self._injector.stdout
        print(line, file=self._injector.stdin, flush=True)
        if (answer := self._injector.stdout.readline().strip()) != "ok":
            raise RuntimeError(f"{self.name} could not {line}: {answer}")


def loss_rules(senders: list[str], percent: float) -> str:
    """A script for nft."""
    rule = f"ip saddr {{ {', '.join(senders)} }} numgen random mod 10000 <= {round(100 * percent) - 1} drop"
    chain = f"chain in {{ type filter hook input priority 0; {rule if senders else ''}\n}}"
    return f"table ip loss\nflush table ip loss\ntable ip loss {{ {chain}\n}}\n"


def write_toml(path: Path, settings: dict[str, object]) -> None:
    path.write_text("".join(f"{key} = {json.dumps(value, default=str)}\n" for key, value in settings.items()))
