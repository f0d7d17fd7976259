"""Drives a cluster whose program panics at the place that a message's header X-Panic names. See panics_test.go."""
import os
import select
import shutil
import time

from lib import harness as h
from lib import sipkit as k

LEASE = () if os.environ.get("SHIPPED_LEASE") else ("--lease", "1s")  # In CI, a stall must cause no takeover.


def panic(place: str) -> k.Headers:
    return [("X-Panic", place)]


def heard(a: k.Dialog, b: k.Dialog) -> bool:
    return min(k.flows((a.mouth, b.audio), (b.mouth, a.audio))) > 0


def exits(pids: list[int], seconds: float) -> int:
    """Counts the processes that have ended, once one has or the time is over."""
    return len(select.select(pids, [], [], seconds)[0])


def check(office: k.Office) -> dict[str, bool]:
    lines = bystander, victim, last = office.line(), office.line(), office.line()
    office.open()
    servers = [os.pidfd_open(node["pid"]) for node in office.cluster.servers()]
    near, far = {line: line.outbound() for line in lines}, {}
    for line in lines:
        far[line] = k.connect(near[line], line.carrier)
    answered = time.monotonic()

    call = near[victim]
    call.end.send(call.build("INFO", panic("parser")), call.peer)
    checks = {
        "screen": victim.phone.towards("100").request("OPTIONS", panic("screen")).status == 500,
        "registrar": victim.phone.binding.request("REGISTER", panic("registrar")).status == 500,
        "edge": call.request("INFO", panic("edge")).status == 500,
        "those leave the call alone": heard(call, far[victim]) and not call.bye,
    }
    victim.phone.register()

    info, lasted = call.build("INFO", panic("step")), time.monotonic() - answered
    for _ in range(5):
        call.end.send(info, call.peer)
    record = office.record(call)
    checks["step"] = bool(k.poll(lambda: call.got("BYE") and far[victim].got("BYE") or None, 5))
    checks["its record"] = record["cause"] == "internal_error" and abs(record["billable_ms"] / 1000 - lasted) < 1
    checks["no server exits"] = exits(servers, 0) == 0 and heard(near[bystander], far[bystander])
    logs = "".join(log.read_text() for log in office.cluster.dir.glob("*/log"))
    checks["logs"] = "a panic ends one message" in logs and "a panic ends one call" in logs and "planted" in logs

    near[last].end.send(near[last].build("INFO", panic("owner")), near[last].peer)
    checks["a panic of the owner exits"] = exits(servers, 2) == 1
    checks["its calls go on"] = bool(k.poll(lambda: all(heard(near[line], far[line]) for line in (bystander, last)) or None, 5))
    return checks


h.PANICS_PLANTED = True
with h.scratch() as folder:
    os.environ["STAYLINE"] = shutil.copy(os.environ["STAYLINE"], folder)  # The cluster's user must reach it.
    with k.office(*LEASE) as running:
        h.judge("planted panics", check(running))
