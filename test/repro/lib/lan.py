"""Runs production nodes (ARP, the kernel's gate) on a bridge in namespaces of our own.

Needs root. The namespaces have no route to anything else.
"""

import contextlib
import json
import os
import secrets
import signal
import subprocess
import time
from pathlib import Path

from . import harness as h

NODES = ("a", "b", "c")
PHONES = "10.98.0.100"


def sh(*args: str | Path) -> str:
    return subprocess.run(args, check=True, capture_output=True, text=True).stdout


def service_address(node: str) -> str:
    return f"10.98.0.{10 * (NODES.index(node) + 1)}"


class Lan:
    def __init__(self, binary: str, folder: Path) -> None:
        self.binary, self.folder, self.prefix = binary, folder, f"rep{os.getpid()}-"
        self.hosts: list[str] = []

    def on(self, host: str, *args: str | Path) -> list[str | Path]:
        """Each host has four cores to itself where the machine has sixteen."""
        first = 4 * (*NODES, "phones").index(host)
        cores = sorted(os.sched_getaffinity(0))
        pin = ["taskset", "-c", ",".join(map(str, cores[first : first + 4]))] if len(cores) >= 16 else []
        return ["ip", "netns", "exec", self.prefix + host, *pin, *args]

    def switch(self, *args: str) -> None:
        sh("ip", "netns", "exec", self.prefix + "switch", *args)

    def build(self) -> None:
        for host in ("switch", *NODES, "phones"):
            sh("ip", "netns", "add", self.prefix + host)
            self.hosts.append(host)
        self.switch("ip", "link", "add", "br0", "up", "type", "bridge", "mcast_snooping", "0")
        for n, host in enumerate((*NODES, "phones"), 1):
            self.switch("ip", "link", "add", f"to-{host}", "up", "master", "br0", "type", "veth", "peer", "name", "eth0", "netns", self.prefix + host)
            for words in (f"addr add {PHONES if host == 'phones' else f'10.98.0.{n}'}/24 dev eth0", "link set eth0 up", "link set lo up"):
                sh("ip", "-n", self.prefix + host, *words.split())

    def start(self, settings: str) -> None:
        secret = self.folder / "secret"
        secret.write_text(secrets.token_hex(32) + "\n")
        secret.chmod(0o600)
        members = "".join(f'  - {{name: {node}, endpoint: "10.98.0.{n}:7400"}}\n' for n, node in enumerate(NODES, 1))
        for n, node in enumerate(NODES, 1):
            (self.folder / f"{node}.yaml").write_text(
                f"name: {node}\ndata_dir: {node}\nsecret_file: secret\nendpoint: 10.98.0.{n}:7400\nserver: true\nmember: true\n"
                f"members:\n{members}addresses: {{mode: arp, interface: eth0, own: [{service_address(node)}]}}\n{settings}\n")
            with (self.folder / f"{node}.log").open("w") as log:
                subprocess.Popen(self.on(node, self.binary, "serve", "--config", self.folder / f"{node}.yaml"), stdout=log, stderr=log)
        deadline = time.monotonic() + 30
        while time.monotonic() < deadline:
            with contextlib.suppress(subprocess.CalledProcessError):
                if sum(bool(n["alive"] and n["addresses"]) for n in self.status().values()) == len(NODES):
                    return
            time.sleep(0.3)
        h.fall_short("cluster did not start: " + (self.folder / "a.log").read_text().strip()[-150:])

    def ask(self, node: str, *args: str | Path) -> str:
        return sh(*self.on(node, self.binary, *args, "--config", self.folder / f"{node}.yaml"))

    def status(self, node: str = "a") -> dict[str, h.Json]:
        return {n["name"]: n for n in json.loads(self.ask(node, "status", "--json"))["nodes"]}

    def signal(self, host: str, number: int) -> None:
        """Reaches the warden too, as a fault of the whole machine does."""
        for pid in sorted(set(map(int, sh("ip", "netns", "pids", self.prefix + host).split())) - {os.getpid()}, reverse=True):
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, number)

    def close(self) -> None:
        for host in self.hosts:
            self.signal(host, signal.SIGKILL)
        for host in self.hosts:
            sh("ip", "netns", "delete", self.prefix + host)
