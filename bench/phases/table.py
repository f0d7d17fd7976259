#!/usr/bin/env python3
"""Print where the time went in a run of bench/growth/run that loses servers once. See journal/where-the-time-goes.md.

Usage: table.py DIR

DIR has scenario.yaml, hosts, applying, observed.json and report.json, each share's log, each victim's file `lost` as NAME.lost,
and what sample.py printed on each machine as NAME.samples.
"""

import json
import math
import re
import sys
from bisect import bisect_left
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from datetime import datetime
from pathlib import Path
from typing import Any

Json = dict[str, Any]
AFTERMATH = 20  # Seconds after the loss in which its effects are looked for.
FATES = "lost_saved_calls", "missing_records", "duplicate_records", "wrong_bills", "stuck_calls", "false_takeovers"


def lines(path: Path) -> Iterator[Json]:
    with path.open() as file:
        yield from (json.loads(line) for line in file if line.endswith("\n"))


def ranks(values: Iterable[float], *shares: float) -> list[float]:
    ordered = sorted(values)
    return [ordered[math.ceil(share * len(ordered)) - 1] for share in shares]


def millis(values: Iterable[float]) -> str:
    return ", ".join(f"{value * 1000:,.0f}" for value in values)


class Machine:
    def __init__(self, path: Path) -> None:
        samples = list(lines(path))
        self.loads = [s for s in samples if "ticks" in s]
        self.scrapes = [s for s in samples if "metrics" in s]

    @staticmethod
    def around(samples: list[Json], start: float, end: float) -> tuple[Json, Json]:
        """Returns the samples that most closely enclose a stretch."""
        first, last = (min(bisect_left(samples, at, key=lambda s: s["at"]), len(samples) - 1) for at in (start, end))
        return samples[max(first - 1, 0)], samples[last]

    def shares(self, start: float, end: float) -> dict[str, float]:
        """Splits the cores' time. Sending is all of the kernel's, and that of other programs, such as a tunnel."""
        a, b = self.around(self.loads, start, end)
        ticks = {name: b["ticks"][name] - a["ticks"][name] for name in a["ticks"]}
        total = max(sum(ticks.values()), 1)
        own = min(b["node"]["user"] - a["node"]["user"], ticks["user"]) if a["node"] else ticks["user"]
        parts = {"computing": own, "sending": ticks["kernel"] + ticks["user"] - own, "disk": ticks["disk"], "stolen": ticks["stolen"], "waiting": ticks["idle"]}
        return {name: 100 * part / total for name, part in parts.items()}

    def grown(self, metric: str, start: float, end: float) -> float:
        a, b = self.around(self.scrapes, start, end)
        return b["metrics"].get(metric, 0) - a["metrics"].get(metric, 0)


@dataclass
class Phase:
    start: float
    finished: dict[str, float] = field(default_factory=dict)  # By server.
    requests: list[float] = field(default_factory=list)

    def add(self, server: str, at: float, took: float | None = None) -> None:
        self.finished[server] = max(at, self.finished.get(server, at))
        if took is not None:
            self.requests.append(took)


def add_takeovers(phases: dict[str, Phase], takeovers: list[Json], loss: float) -> None:
    steps = {"Detection": "reported_at", "Fence": "fenced_at", "Quiet": "quiet_at", "Anchors open": "listed_at", "Claims": "claimed_at"}
    for name, step in steps.items():
        phases[name] = Phase(loss)
        for takeover in takeovers:
            if loss < (at := datetime.fromisoformat(takeover[step]).timestamp()) < loss + AFTERMATH:
                phases[name].add(takeover["survivor_name"], at, at - loss)


def add_events(phases: dict[str, Phase], events: Iterable[Json], trunks: dict[int, int], names: dict[str, str], lost: set[str], loss: float) -> None:
    """Adds what phones and carriers saw. Re-INVITEs count if they moved an anchor off a lost server, and new calls if they were sent to a survivor."""
    anchors: dict[int, str] = {}
    silences: dict[int, Json] = {}
    sources: dict[int, str] = {}

    def server(address: str) -> str:
        return names.get(address.split(":")[0], "none")

    for event in events:
        at = event["at"] / 1e9
        if (r := event.get("registration")) and r["reason"] == "boot" and r["status"] == 200:
            phases["Phones registered"].add(server(r["server"]), at, at - r["started"] / 1e9)
        elif path := event.get("path"):
            before, anchors[path["end"]] = anchors.get(path["end"]), server(path["anchor"])
            if before in lost and anchors[path["end"]] not in lost and at > loss:
                phases["Re-INVITEs to carriers" if path["end"] in trunks else "Re-INVITEs to phones"].add(anchors[path["end"]], at, at - loss)
        elif (gap := event.get("gap")) and gap["from"] / 1e9 < loss + 0.2 < gap["to"] / 1e9:
            silences[gap["end"]] = gap
        elif (source := event.get("source")) and at < loss + AFTERMATH:
            sources[source["end"]] = server(source["from"])
        elif (call := event.get("call")) and call["kind"] != "probe":
            began, setup, where = call["started"] / 1e9, call.get("setup", 0) / 1e9, server(call["server"])
            if call.get("rang") and began < loss - 1:
                name = "Calls set up" if began < phases["Steady set-ups"].start else "Steady set-ups"
                phases[name].add(where, call["rang"] / 1e9, setup)
            elif loss < began < loss + AFTERMATH and where not in lost:
                hindered = call.get("refused") or setup > 1
                phases["New calls ring"].add(where, began if hindered else loss, setup if call.get("rang") else None)
    for end, gap in silences.items():
        phases["Audio back"].add(sources.get(end, "none"), gap["to"] / 1e9, gap["silence"] / 1e9)


def print_times(phases: dict[str, Phase], machines: dict[str, Machine]) -> None:
    print("| Phase | Machines: half, 90%, last, ms | Requests | Typical, slowest 1%, worst, ms | The last machines, and how busy |\n|---|---|---|---|---|")
    for name, phase in phases.items():
        times = ranks((at - phase.start for at in phase.finished.values()), 0.5, 0.9, 1)
        last = sorted(phase.finished.keys() & machines.keys(), key=phase.finished.__getitem__, reverse=True)[:3]
        busy = ", ".join(f"{n} {100 - machines[n].shares(phase.start, phase.finished[n])['waiting']:.0f}%" for n in last)
        print(f"| {name} | {millis(times)} | {len(phase.requests):,} | {millis(ranks(phase.requests, 0.5, 0.99, 1)) if phase.requests else ''} | {busy} |")


def print_shares(phases: dict[str, Phase], machines: dict[str, Machine], lost: set[str], loss: float) -> None:
    print("\n| Up to the 90% of | Machines | Computing, sending, disk, stolen, waiting, % | Busiest, % | Mean wait for a save, a sync, a backup, ms |\n|---|---|---|---|---|")
    for name, phase in phases.items():
        stretch = phase.start, ranks(phase.finished.values(), 0.9)[0]
        for role in "s", "m", "share":
            group = [m for n, m in machines.items() if n.rstrip("0123456789") == role and (phase.start < loss or n not in lost)]
            shares = [m.shares(*stretch) for m in group]
            means = ", ".join(f"{sum(s[part] for s in shares) / len(shares):.0f}" for part in shares[0])
            waits = []
            for metric in "ledger_commit_seconds", "ledger_sync_seconds", "sip_mark_seconds":
                total, count = (sum(m.grown(metric + suffix, *stretch) for m in group if m.scrapes) for suffix in ("_sum", "_count"))
                waits.append(f"{1000 * total / count:.1f}" if count else "-")
            print(f"| {name} | {len(group)} {role} | {means} | {100 - min(s['waiting'] for s in shares):.0f} | {', '.join(waits)} |")


def print_carriers(events: Iterable[Json], trunks: dict[int, int], rate: float, loss: float) -> None:
    """Prints the busiest carriers' re-INVITEs that no end had prompted. A carrier's limit is its ends over its rate."""
    asked: dict[int, list[tuple[float, Json]]] = defaultdict(list)
    for event in events:
        if (r := event.get("request")) and r["method"] == "INVITE" and r["end"] in trunks and not r.get("prompted") and event["at"] / 1e9 > loss:
            asked[trunks[r["end"]]].append((event["at"] / 1e9 - loss, r))
    print("\n| Trunk | Ends | Re-INVITEs by answer | Limit, ms | An end's first 200: half, 99%, last, ms |\n|---|---|---|---|---|")
    for trunk, requests in sorted(asked.items(), key=lambda item: -len(item[1]))[:5]:
        ends = len({r["end"] for _, r in requests})
        accepted = {r["end"]: at for at, r in reversed(requests) if r["status"] == 200}
        answers = ", ".join(f"{status}: {count:,}" for status, count in Counter(r["status"] for _, r in requests).most_common())
        print(f"| {trunk} | {ends:,} | {answers} | {millis([ends / rate]) if rate else ''} | {millis(ranks(accepted.values(), 0.5, 0.99, 1)) if accepted else ''} |")


def print_fates(report: Json) -> None:
    for figure in FATES:
        if result := report["pass"].get(figure):
            print(f"\n{figure}: {result['measured']:,.0f}", *result.get("examples", []), sep="\n- ")


def main(folder: Path) -> None:
    names: dict[str, str] = {}
    counts: Counter[str] = Counter()
    for role, address, *_ in map(str.split, (folder / "hosts").read_text().splitlines()):
        counts[role] += 1
        names[address] = f"{role[0]}{counts[role]}"
    machines = {path.stem: Machine(path) for path in folder.glob("*.samples")}
    losses = {path.stem: float(path.read_text()) for path in folder.glob("*.lost")}
    loss = min(losses.values())
    observed = json.loads((folder / "observed.json").read_text())
    start = observed["start"] / 1e9
    settings = {name: float(value) for name, value in re.findall(r"^(\w+): ([\d.]+)$", (folder / "scenario.yaml").read_text(), re.MULTILINE)}
    warmup = settings["warmup_s"]
    events = [event for path in folder.glob("share*.log") for event in lines(path)]
    trunks = {end["id"]: end["party"]["trunk"] for event in events if (end := event.get("end")) and end["party"]["trunk"] >= 0}  # By end.

    applying, applied = map(float, (folder / "applying").read_text().split())
    phases: dict[str, Phase] = defaultdict(lambda: Phase(loss))
    phases.update({"Directory applied": Phase(applying, requests=[applied - applying]), "Phones registered": Phase(start)})
    phases.update({"Calls set up": Phase(start + 0.4 * warmup), "Steady set-ups": Phase(start + warmup)})  # The lab begins to fill at 0.4.
    for name, machine in machines.items():
        for at in [s["at"] for s in machine.scrapes if "provisioning_version" in s["metrics"]][:1]:
            phases["Directory applied"].add(name, at)
    add_takeovers(phases, observed["takeovers"] or [], loss)
    add_events(phases, events, trunks, names, set(losses), loss)

    phases = {name: phase for name, phase in phases.items() if phase.finished}
    print(f"{len(losses)} machines were lost within {millis([max(losses.values()) - loss])} ms.\n")
    print_times(phases, machines)
    print_shares(phases, machines, set(losses), loss)
    print_carriers(events, trunks, settings.get("trunk_reinvites_per_s", 0), loss)
    print_fates(json.loads((folder / "report.json").read_text()))


main(Path(sys.argv[1]))
