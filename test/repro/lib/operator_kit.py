"""Nodes that an operator starts and stops by hand, on loopback in a network namespace of the script's own. Needs root."""

import contextlib
import ctypes
import json
import os
import secrets
import signal
import ssl
import subprocess
import sys
import time
import traceback
import urllib.error
import urllib.request
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import Any, NamedTuple, NoReturn

from . import harness as h
from . import sipkit as k

CONTROL = "--control" in sys.argv
Done = subprocess.CompletedProcess[str]


class Trouble(Exception):
    """The harness could not get as far as the trigger."""


class Verdict(NamedTuple):
    holds: bool
    seen: str


def main(script: Callable[[], Verdict]) -> NoReturn:
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    try:
        verdict = script()
    except BaseException as error:  # The shared harness gives up with status 1, which here means a bug.
        traceback.print_exc()
        print(f"trouble: {error}")
        sys.exit(2)
    print(("ok: " if verdict.holds else "BUG: ") + verdict.seen)
    sys.exit(0 if verdict.holds else 1)


def said(done: Done) -> str:
    """The exit status and the last line."""
    lines = (done.stderr if done.returncode else done.stdout or done.stderr).strip().splitlines()
    return f"exit {done.returncode}, {(lines or [''])[-1][:220]!r}"


def within(seconds: float, holds: Callable[[], object]) -> bool:
    deadline = time.monotonic() + seconds
    while not holds():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.1)
    return True


def need(holds: object, otherwise: str) -> None:
    if not holds:
        raise Trouble(otherwise)


class Site:
    """Node N is sN at 127.NET.0.N, with the service address 127.NET.N.1. Its files are in a folder of its own, under a label."""

    def __init__(self, folder: Path, net: int, count: int, binary: str, settings: str) -> None:
        self.folder, self.net, self.binary = folder, net, binary
        self.secret = secrets.token_hex(32) + "\n"
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.founders = [f"s{n}" for n in range(1, count + 1)]
        self.server = (f"127.{net}.1.1", 5060)
        for n in range(1, count + 1):
            self.write(n, settings=settings)

    def file(self, name: str, content: str | bytes) -> Path:
        path = self.folder / name
        if not path.parent.exists():
            path.parent.mkdir()
            os.chown(path.parent, 65534, 65534)
        path.write_bytes(content.encode() if isinstance(content, str) else content)
        os.chown(path, 65534, 65534)
        path.chmod(0o600)
        return path

    def write(self, n: int, *, name: str = "", member: bool = True, members: Sequence[int] = (), own: int = 0, settings: str = "") -> str:
        label = f"s{n}"
        listed = ", ".join(f'{{name: s{m}, endpoint: "127.{self.net}.0.{m}:7400"}}' for m in members or range(1, len(self.founders) + 1))
        self.file(f"{label}/secret", self.secret)
        self.file(f"{label}/node.yaml", f"name: {name or label}\ndata_dir: data\nsecret_file: secret\nendpoint: 127.{self.net}.0.{n}:7400\n"
                  f"server: true\nmember: {str(member).lower()}\nmembers: [{listed}]\nkernel_gate: optional\nlease: 500ms\n"
                  f"addresses: {{mode: loopback, own: [127.{self.net}.{own or n}.1]}}\n{settings}\n")
        return label

    def config(self, label: str) -> Path:
        return self.folder / label / "node.yaml"

    def log_file(self, label: str) -> Path:
        return self.folder / f"{label.replace('/', '-')}.log"

    def log(self, label: str) -> str:
        return self.log_file(label).read_text(errors="replace")

    def start(self, *labels: str, binary: str = "", env: dict[str, str] | None = None) -> None:
        for label in labels or self.founders:
            with self.log_file(label).open("a") as log:
                self.processes[label] = subprocess.Popen([binary or self.binary, "serve", "--config", self.config(label)], stdout=log, stderr=log,
                                                         start_new_session=True, env=os.environ | (env or {}), **h.AS_USER)

    def family(self, label: str) -> list[int]:
        """The node and its warden."""
        pid, children = self.processes[label].pid, list[int]()
        for listing in Path(f"/proc/{pid}/task").glob("*/children"):
            with contextlib.suppress(OSError):
                children += map(int, listing.read_text().split())
        return [pid, *children]

    def send(self, label: str, number: int) -> None:
        """Reaches the warden too, as a fault of the whole machine does."""
        for pid in self.family(label) if self.processes[label].poll() is None else ():
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, number)

    def stop(self, *labels: str, how: int = signal.SIGKILL) -> None:
        labels = labels or tuple(self.processes)
        for label in labels:
            if how == signal.SIGKILL:
                self.send(label, how)
            else:
                self.processes[label].send_signal(how)
        for label in labels:
            self.processes[label].wait(70)
            del self.processes[label]

    def run(self, *args: str | Path, on: str = "s1", stdin: str = "", seconds: int = 150) -> Done:
        return subprocess.run([self.binary, *args, "--config", self.config(on)], input=stdin, capture_output=True, text=True, timeout=seconds, **h.AS_USER)

    def ask(self, *args: str | Path, on: str = "s1", stdin: str = "") -> str:
        done = self.run(*args, on=on, stdin=stdin)
        need(done.returncode == 0, f"stayline {args[0]}: {said(done)}")
        return done.stdout

    def lines(self, *args: str | Path, on: str = "s1") -> list[h.Json]:
        return [json.loads(line) for line in self.ask(*args, "--json", on=on).splitlines()]

    def apply(self, plan: h.Json, *flags: str) -> Done:
        return self.run("apply", self.file("plan.yaml", json.dumps(plan)), *flags)

    def provision(self, plan: h.Json, *flags: str) -> None:
        done = self.apply(plan, *flags)
        need(done.returncode == 0, f"stayline apply: {said(done)}")

    def status(self, on: str = "s1") -> dict[str, h.Json]:
        """Empty without a majority."""
        done = self.run("status", "--json", on=on)
        status = json.loads(done.stdout) if done.returncode == 0 else {}
        return {n["name"]: n for n in status["nodes"]} if status.get("majority") else {}

    def sound(self, *names: str, on: str = "s1") -> bool:
        """They serve, hold an address and vote."""
        status = self.status(on)
        return all((n := status.get(name)) and n["state"] == "serving" and n["addresses"] and n.get("self") and not n["self"].get("waiting") for name in names or self.founders)

    def settle(self, *names: str, on: str = "s1") -> None:
        need(within(60, lambda: self.sound(*names, on=on)), f"the nodes did not settle: {self.log(on)[-300:]}")

    def token(self, *flags: str) -> Path:
        name = k.token()
        return self.file(f"{name}.token", self.ask("token", "create", name, *flags))

    def api(self, token: Path, method: str, path: str, body: Any = None, n: int = 1) -> tuple[int, str]:
        unchecked = ssl.create_default_context()
        unchecked.check_hostname, unchecked.verify_mode = False, ssl.CERT_NONE
        request = urllib.request.Request(f"https://127.{self.net}.0.{n}:7406{path}", None if body is None else json.dumps(body).encode(), method=method,
                                         headers={"Authorization": f"Bearer {token.read_text().strip()}", "Content-Type": "application/json"})
        try:
            with urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=unchecked)).open(request, timeout=60) as answer:
                return answer.status, answer.read().decode()
        except urllib.error.HTTPError as refusal:
            return refusal.code, refusal.read().decode()

    def phones(self, count: int, tenant: str = "acme", first: int = 100, **more: Any) -> list[k.Phone]:
        """Provisions a tenant, and registers its phones with s1."""
        phones = [k.Phone(f"127.0.1.{n + 1}", str(first + n), f"{tenant}.example.com", self.server) for n in range(count)]
        listed = [{"extension": p.user, "password": p.password} for p in phones]
        self.provision({"tenants": [{"name": tenant, "domain": f"{tenant}.example.com", "phones": listed, **more}]})
        for phone in phones:
            phone.register()
        return phones

    def call(self, caller: k.Phone, callee: k.Phone, dialled: str = "") -> h.Json:
        """Makes a short call, and gives its record."""
        mine = caller.towards(dialled or callee.user)
        k.connect(mine, callee)
        mine.hang_up()
        def found() -> list[h.Json]:
            return [r for r in self.lines("records") if r["sip_call_id"] == mine.call_id]

        need(within(15, found), "the call has no record")
        return found()[0]


_isolated = False


@contextlib.contextmanager
def site(count: int = 3, *, net: int = 77, binary: str = "", settings: str = "", start: bool = True) -> Iterator[Site]:
    global _isolated
    os.environ["STAYLINE"] = h.product()  # A build may need the network.
    if not _isolated:
        need(ctypes.CDLL(None).unshare(k.CLONE_NEWNET) == 0, "cannot make a network namespace: run as root")
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        _isolated = True
    with h.scratch() as folder:
        s = Site(folder, net, count, binary or h.product(), settings)
        try:
            if start:
                s.start()
                s.settle()
            yield s
        finally:
            if s.processes:
                s.stop()


@contextlib.contextmanager
def mounted(image: Path, folder: Path) -> Iterator[None]:
    """The nodes' user may write to it."""
    subprocess.run(["mount", "-o", "loop", image, folder], check=True)
    try:
        os.chown(folder, 65534, 65534)
        subprocess.run(["sync", "-f", folder], check=True)
        yield
    finally:
        subprocess.run(["umount", "-l", folder], check=True)
