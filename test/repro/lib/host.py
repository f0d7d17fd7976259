"""Faults of an operator's machine, for the nodes of lan.py: disks of their own, restarts as by systemd, and phones that keep arriving.

Needs root. The namespaces have no route to anything else.
"""

import contextlib
import fcntl
import os
import signal
import struct
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path

from . import harness as h
from . import lan
from .lan import NODES, PHONES, service_address, sh

SERVERS = ",".join(map(service_address, NODES))
EXT4_SHUTDOWN, WITHOUT_FLUSH = 0x8004587D, 2


class Hosts(lan.Lan):
    def __init__(self, binary: str, folder: Path) -> None:
        super().__init__(binary, folder)
        self.prefix = f"st-{os.getpid()}-"
        self.mounted: set[str] = set()
        self.accounts = 0
        self.off: set[str] = set()
        self.restarts = dict.fromkeys(NODES, 0)
        self.closing = threading.Event()

    def run(self, host: str, words: str) -> str:
        return sh("ip", "netns", "exec", self.prefix + host, *words.split())

    def endpoint(self, node: str) -> str:
        return f"10.98.0.{NODES.index(node) + 1}"

    def pids(self, node: str, *, warden: bool = False) -> list[int]:
        found = []
        for pid in sh("ip", "netns", "pids", self.prefix + node).split():
            with contextlib.suppress(OSError):
                words = Path(f"/proc/{pid}/cmdline").read_text().split("\0")
                if ("warden" in words[0]) if warden else ("serve" in words):
                    found.append(int(pid))
        return found

    def serve(self, node: str, log: int | None = None) -> None:
        with (self.folder / f"{node}.log").open("a") as file:
            subprocess.Popen(self.on(node, self.binary, "serve", "--config", self.folder / f"{node}.yaml"), stdout=log or file, stderr=log or file)

    def log_to_pipe(self, node: str) -> tuple[int, int]:
        """Restarts the node in good order, with its log on a pipe as under journald or a container's runtime."""
        self.off.add(node)
        for pid in self.pids(node):
            os.kill(pid, signal.SIGTERM)
        self.until(lambda: not self.pids(node), f"{node} did not stop")
        ends = os.pipe()
        self.serve(node, ends[1])
        self.until(lambda: all(n["alive"] and n["addresses"] for n in self.status(node).values()), f"{node} did not come back")
        self.off.discard(node)
        return ends

    def until(self, holds: Callable[[], bool], otherwise: str) -> None:
        deadline = time.monotonic() + 35
        while time.monotonic() < deadline:
            with contextlib.suppress(subprocess.CalledProcessError):
                if holds():
                    return
            time.sleep(0.2)
        h.fall_short(otherwise)

    def gone(self, node: str) -> bool:
        return node not in self.off and not self.pids(node)

    def supervise(self) -> None:
        """Restart=always and RestartSec=1, as in the package's unit."""
        while not self.closing.wait(0.3):
            for node in NODES:
                if self.gone(node) and not self.closing.wait(1) and self.gone(node):
                    self.restarts[node] += 1
                    self.serve(node)

    def make_disk(self, node: str, mib: int = 900) -> None:
        image = self.folder / f"{node}.img"
        image.unlink(missing_ok=True)
        sh("mkfs.ext4", "-q", "-m0", image, f"{mib}M")
        (self.folder / node).mkdir(exist_ok=True)
        self.mount(node)

    def mount(self, node: str) -> None:
        sh("mount", "-o", "loop", self.folder / f"{node}.img", self.folder / node)
        self.mounted.add(node)
        (self.folder / node).chmod(0o700)

    def unmount(self, node: str) -> None:
        for _ in range(100):
            if subprocess.run(["umount", self.folder / node], capture_output=True).returncode == 0:
                self.mounted.discard(node)
                return
            time.sleep(0.05)

    def break_disk(self, node: str) -> None:
        """Drops what is not synced; every later write fails."""
        fd = os.open(self.folder / node, os.O_RDONLY)
        fcntl.ioctl(fd, EXT4_SHUTDOWN, struct.pack("I", WITHOUT_FLUSH))
        os.close(fd)

    def fill_disk(self, node: str, leave_mib: int = 0) -> None:
        room = os.statvfs(self.folder / node)
        subprocess.run(["fallocate", "-l", str(room.f_bavail * room.f_frsize - (leave_mib << 20)), self.folder / node / "filler"], capture_output=True)

    def power_off(self, *nodes: str) -> None:
        self.off.update(nodes)
        for node in nodes:
            self.switch("ip", "link", "set", f"to-{node}", "down")
        for node in nodes:
            if node in self.mounted:
                self.break_disk(node)
            self.signal(node, signal.SIGKILL)

    def power_on(self, node: str) -> None:
        if node in self.mounted:
            # Other namespaces still hold the broken mount, so the disk comes back as a copy.
            image, copy = self.folder / f"{node}.img", self.folder / "copy.img"
            self.unmount(node)
            sh("cp", "--sparse=always", image, copy)
            copy.rename(image)
            self.mount(node)
        for words in ("nft flush ruleset", "ip addr flush dev eth0", f"ip addr add {self.endpoint(node)}/24 dev eth0"):
            self.run(node, words)
        self.switch("ip", "link", "set", f"to-{node}", "up")
        self.serve(node)
        time.sleep(0.1)
        self.off.discard(node)

    def pick(self, *, leader: bool) -> str:
        status = self.status()
        return next(n for n in NODES if status[n]["store_leader"] == leader)

    def phones(self, count: int) -> Path:
        """Imports further tenants, and gives their file."""
        file, first = self.folder / f"phones-{self.accounts}.csv", self.accounts
        self.accounts += -(-count // 50) * 50
        header, *rows = h.accounts(self.accounts).splitlines()
        file.write_text("\n".join([header, *rows[first:]]) + "\n")
        self.ask("a", "import", "phones", file)
        return file

    def witness(self, phones: Path, flags: str, servers: str = SERVERS) -> list[str | Path]:
        return self.on("phones", os.environ.get("WITNESS") or h.witness(), "-accounts", phones, "-local", PHONES, "-servers", servers, *flags.split())

    def talk(self, calls: int, seconds: int, more: str = "") -> h.Meter:
        """Calls whose two ends are on different servers."""
        return h.Meter(self.witness(self.phones(2 * calls + 200), f"-calls {calls} -rate 150 -register-rate 1000 -settle 2s -hold {seconds}s -limit {seconds + 15}s {more}"))

    def churn(self, phones: Path, rate: int, seconds: int) -> h.Meter:
        return h.Meter(self.witness(phones, f"-churn {seconds}s -rate {rate} -register-rate 3000 -limit {seconds + 50}s"))

    def close(self) -> None:
        self.off.update(NODES)
        self.closing.set()
        for node in self.mounted:
            subprocess.run(["fsfreeze", "-u", self.folder / node], capture_output=True)
        time.sleep(0.3)
        super().close()
        for node in list(self.mounted):
            self.unmount(node)


@contextlib.contextmanager
def cluster(settings: str = "", *, disks: bool = False) -> Iterator[Hosts]:
    with h.scratch() as folder:
        hosts = Hosts(h.product(), folder)
        try:
            hosts.build()
            for node in NODES if disks else ():
                hosts.make_disk(node)
            hosts.start(settings)
            threading.Thread(target=hosts.supervise, daemon=True).start()
            yield hosts
        finally:
            hosts.close()


def fill_pipe(write_end: int) -> None:
    """Leaves a pipe as a reader that has hung for long enough does."""
    fd = os.open(f"/proc/self/fd/{write_end}", os.O_WRONLY | os.O_NONBLOCK)
    with contextlib.suppress(BlockingIOError):
        while True:
            os.write(fd, b"\n")
    os.close(fd)
