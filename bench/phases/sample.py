#!/usr/bin/env python3
"""Print what this machine does, ten times a second, as JSON lines for table.py.

Usage: sample.py [PID URL TOKEN_FILE]

With a node's process id and the URL of its /metrics, it adds that node's own time, and its metrics every 5 s.
"""

import json
import random
import ssl
import sys
import threading
import time
import urllib.request
from pathlib import Path


def words(path: str | Path) -> list[list[str]]:
    return [line.split() for line in Path(path).read_text().splitlines()]


def machine() -> dict[str, object]:
    user, nice, system, idle, iowait, irq, softirq, steal = map(int, words("/proc/stat")[0][1:9])
    links = [line for line in words("/proc/net/dev")[2:] if line[0] != "lo:"]
    return {
        "ticks": {"user": user + nice, "kernel": system + irq + softirq, "idle": idle, "disk": iowait, "stolen": steal},
        "links": {line[0]: [int(line[i]) for i in (1, 2, 9, 10, 12)] for line in links},  # Bytes and packets in, the same out, and drops.
    }


def node(pid: str) -> dict[str, int]:
    stats = [words(f"/proc/{p}/stat")[0] for p in [pid, *family]]
    return {"user": sum(int(s[13]) for s in stats), "kernel": sum(int(s[14]) for s in stats), "pages": int(stats[0][23])}


def emit(**fields: object) -> None:
    sys.stdout.write(json.dumps({"at": round(time.time(), 3), **fields}, separators=(",", ":")) + "\n")
    sys.stdout.flush()


def scrape(pid: str, url: str, token: str) -> None:
    request = urllib.request.Request(url, headers={"Authorization": "Bearer " + Path(token).read_text().strip()})
    context = ssl.create_default_context()
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE  # The node is on this machine.
    while Path(f"/proc/{pid}").exists():
        try:
            family[:] = [child for task in Path(f"/proc/{pid}/task").iterdir() for child in (task / "children").read_text().split()]
            lines = urllib.request.urlopen(request, timeout=2, context=context).read().decode().splitlines()
            pairs = (line.rsplit(" ", 1) for line in lines if line.startswith(("stayline_", "go_gc_duration_seconds_count")) and "_bucket" not in line and "trunk_up" not in line)
            emit(metrics={name.removeprefix("stayline_"): float(value) for name, value in pairs if value != "0"})
        except OSError as error:
            print(error, file=sys.stderr)
        time.sleep(random.uniform(4, 6))  # A scrape costs the store a few reads, so not all at once.


family: list[str] = []  # The node's warden and grantor.
if sys.argv[1:]:
    threading.Thread(target=scrape, args=sys.argv[1:], daemon=True).start()
while True:
    try:
        emit(**machine(), node=node(sys.argv[1]) if sys.argv[1:] else {})
    except (FileNotFoundError, ProcessLookupError):
        family.clear()
        if not Path(f"/proc/{sys.argv[1]}").exists():
            break
    time.sleep(0.1 - time.time() % 0.1)
