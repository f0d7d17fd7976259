"""Drives the product from outside, through its commands alone, and measures it with witness/.

The cluster runs as an ordinary user, so no kernel forwarding is on and a freeze is a silent loss.
STAYLINE names a ready binary; otherwise the checkout in the working directory is built.
"""

import contextlib
import json
import os
import select
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any, NoReturn

KIT = Path(__file__).resolve().parents[1]
CACHE = Path(tempfile.gettempdir()) / f"stayline-repro-{KIT.stat().st_ino}"  # Each checkout has its own builds.
AS_USER: dict[str, Any] = {"user": 65534, "group": 65534, "extra_groups": []} if os.geteuid() == 0 else {}
RELEASED = "5ba84b4"
PANICS_PLANTED = False
Json = dict[str, Any]


def fall_short(why: str) -> NoReturn:
    print(why)
    sys.exit(1)


def judge(figure: str, checks: dict[str, bool]) -> NoReturn:
    broken = [name for name, holds in checks.items() if not holds]
    print(figure + ("; broken: " + ", ".join(broken) if broken else ""))
    sys.exit(1 if broken else 0)


def build(folder: Path, package: str, name: str) -> str:
    CACHE.mkdir(mode=0o755, exist_ok=True)
    done = subprocess.run(["go", "build", "-buildvcs=false", "-o", CACHE / name, package], cwd=folder, capture_output=True, text=True)
    if done.returncode:
        fall_short(f"{name} does not build: {done.stderr.strip()[-150:]}")
    return str(CACHE / name)


def product() -> str:
    if "STAYLINE" in os.environ:
        return os.environ["STAYLINE"]
    if not Path("cmd/stayline").is_dir():
        fall_short("not built yet: no cmd/stayline")
    return build(Path.cwd(), "./cmd/stayline", "stayline")


def discard(folder: Path) -> None:
    """Deletes a cluster's folder, and raises if a node has logged a panic and gone on, which no end need have noticed."""
    panicked = [str(log.relative_to(folder)) for log in [*folder.glob("*.log"), *folder.glob("cluster/*/log")] if b"a panic ends one " in log.read_bytes()]
    shutil.rmtree(folder, ignore_errors=True)
    if panicked and not PANICS_PLANTED:
        raise RuntimeError("a panic is logged in " + ", ".join(panicked))


@contextlib.contextmanager
def scratch() -> Iterator[Path]:
    folder = Path(tempfile.mkdtemp(prefix="rep-"))
    folder.chmod(0o777)
    try:
        yield folder
    finally:
        discard(folder)


class Cluster:
    def __init__(self, binary: str, folder: Path) -> None:
        self.binary, self.folder, self.dir = binary, folder, folder / "cluster"

    def run(self, *args: str | Path) -> subprocess.CompletedProcess[str]:
        return subprocess.run([self.binary, *args, "--dir", self.dir], capture_output=True, text=True, timeout=40, **AS_USER)

    def ask(self, *args: str | Path) -> str:
        done = self.run(*args)
        if done.returncode:
            fall_short(f"stayline {args[0]} failed: {done.stderr.strip()[-150:]}")
        return done.stdout

    def servers(self) -> list[Json]:
        return [n for n in json.loads((self.dir / "cluster.json").read_text())["nodes"] if n["server"]]

    def status(self) -> dict[str, Json]:
        return {n["name"]: n for n in json.loads(self.ask("status", "--json"))["nodes"]}


def kill_and_wait(pid: int) -> None:
    """Returns once the process's ports are free."""
    with os.fdopen(os.pidfd_open(pid)) as ended:
        os.kill(pid, signal.SIGKILL)
        waiting = select.poll()  # select() takes no descriptor past 1023.
        waiting.register(ended, select.POLLIN)
        waiting.poll(10_000)


@contextlib.contextmanager
def running(c: Cluster, *flags: str) -> Iterator[Cluster]:
    """Ends as in a crash."""
    listing, log = c.dir / "cluster.json", c.folder / "up.log"
    before = listing.read_text() if listing.exists() else ""
    with log.open("w") as file:
        up = subprocess.Popen([c.binary, "cluster", "up", "--dir", c.dir, *flags], stdout=file, stderr=file, start_new_session=True, **AS_USER)
    try:
        deadline = time.monotonic() + 30
        while not listing.exists() or listing.read_text() == before:
            if up.poll() is not None or time.monotonic() > deadline:
                fall_short("cluster did not start: " + log.read_text().strip()[-150:])
            time.sleep(0.1)
        yield c
    finally:
        now = listing.read_text() if listing.exists() else before
        for target in [up.pid, *(n["pid"] for n in (json.loads(now)["nodes"] if now != before else []))]:
            with contextlib.suppress(ProcessLookupError):
                kill_and_wait(target)
        with contextlib.suppress(ProcessLookupError):
            os.killpg(up.pid, signal.SIGKILL)
        up.wait()


@contextlib.contextmanager
def cluster(*flags: str, binary: str = "") -> Iterator[Cluster]:
    binary = binary or product()
    with scratch() as folder, running(Cluster(binary, folder), *flags) as c:
        yield c


def accounts(count: int) -> str:
    rows = (f"t{i // 50},t{i // 50}.test,{100 + i % 50},pw-{i}-k7Qz9x" for i in range(count))
    return "tenant,domain,extension,password\n" + "\n".join(rows) + "\n"


def witness() -> str:
    return os.environ.get("WITNESS") or build(KIT / "witness", ".", "witness")


def answered(records: str) -> list[str]:
    return [r["sip_call_id"] for r in map(json.loads, records.splitlines()) if r["answered_at"]]


class Meter:
    """A witness whose calls are all up."""

    def __init__(self, command: list[str | Path]) -> None:
        self.process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
        assert self.process.stderr
        said = next((line.strip() for line in self.process.stderr if line.startswith(("steady", "incomplete", "witness:"))), "witness said nothing")
        if said != "steady":
            self.process.kill()
            fall_short(said)

    def report(self) -> Json:
        return json.loads(self.process.communicate()[0])


def released() -> str:
    """The last commit that wrote format 1. STAYLINE_OLD names a ready binary."""
    if "STAYLINE_OLD" in os.environ:
        return os.environ["STAYLINE_OLD"]
    with scratch() as folder:
        subprocess.run(f"git archive {RELEASED} | tar -x -C {folder}", shell=True, check=True)
        return build(folder, "./cmd/stayline", f"stayline-{RELEASED}")
