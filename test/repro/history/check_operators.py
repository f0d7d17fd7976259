#!/usr/bin/env python3
"""check_operators.py FOLDER holds what operators.py wrote down to the promises, and counts what it looked at."""

import json
import sys
from collections import Counter, defaultdict
from datetime import datetime
from pathlib import Path
from typing import Any

Json = dict[str, Any]
folder = Path(sys.argv[1])
cluster = json.loads((folder / "cluster.json").read_text())
legs = [json.loads(line) for line in (folder / "legs.jsonl").open()]
faults, zero = cluster["faults"], min(leg["messages"][0][0] for leg in legs if leg["messages"])
notes, found, looked = defaultdict[str, list[Json]](list), defaultdict[str, list[str]](list), Counter[str]()
for line in (folder / "operators.jsonl").open():
    notes[(n := json.loads(line))["what"]].append(n)
records = {r["id"]: r for r in cluster["records"]}


def moment(text: str) -> float:
    return datetime.fromisoformat(text).timestamp()


def near(since: float, until: float, slack: float = 3) -> str:
    return "+".join(sorted({f["kind"] for f in faults if f["from"] - 0.3 < until and since < f["to"] + slack})) or "calm"


def dark(since: float, until: float) -> bool:
    return any(f["dark"] and f["from"] < until and since < f["to"] + 5 for f in faults)


def rule(name: str, holds: object, n: Json, text: object = "") -> None:
    looked[name] += 1
    if not holds:
        found[f"{name} ({near(n['from'], n['to'])})"].append(f"{n['from'] - zero:.2f}-{n['to'] - zero:.2f} {str(text or n)[:330]}")


def check_changes() -> None:
    for n in (n for n in notes["look"] if n["status"] == 200):
        for field in ("name", "location"):
            writes = [w for w in notes["patch"] if w["field"] == field and w["from"] < n["to"]]
            sure = [w for w in writes if w["status"] == 200 and w["to"] < n["from"]]
            may = [w["value"] for w in writes if w["status"] in (0, 502, 503, 504) or w["status"] == 200 and w["to"] >= n["from"]]
            rule("O23, C26 a read has the last patch", n["phone"].get(field) in [sure[-1]["value"] if sure else None, *may], n)
        good = [b for b in notes["batch"] if b["status"] == 200]
        rule("O18 a change is whole", len(n["batch"]) == 1, n)
        rule("O18, O25, B13 a read has the last change", int(n["batch"][0]) in [max([0, *(b["n"] for b in good if b["to"] < n["from"])]), *(b["n"] for b in good if b["from"] < n["to"] and n["from"] <= b["to"])], n)
    for n in notes["batch"]:
        rule("O25 a change has its true outcome", n["status"] == 422 if n["wrong"] else n["status"] == 200 and n["body"]["updated"] == 30, n)
        rule("O18 a change returns in 12 s", n["to"] - n["from"] < 12 or dark(n["from"], n["to"]), n)
    for n in notes["patch"] + notes["look"]:
        rule("O25 a sound request is not called wrong", n["status"] in (0, 200, 502, 503, 504), n)
        rule("C26 a calm cluster answers", n["status"] == 200 or near(n["from"], n["to"]) != "calm", n)


def check_phones() -> None:
    for n in notes["old_password"]:
        rule("O18, S4 an old password is refused", n["status"] in (0, 403), n)
    for n in notes["new_password"]:
        rule("O18, S2 a new password is taken", n["status"] == 200 or n["status"] == 0 and near(n["from"], n["to"]) != "calm", n)
    for n in notes["ring_none"] + notes["ring_new"]:
        rule("S4 no old device rings", "old" not in n["rang"], n)
    for n in notes["ring_new"]:
        rule("S1, B7 a new binding rings", n["rang"] == ["new"] or n["status"] in (0, 503) and near(n["from"], n["to"]) != "calm", n)
    flows = Counter(leg["who"] for leg in legs if leg["role"] == "binding" and leg["who"][0] != "@")
    for n in notes["registrations"]:
        got = Counter(n["phones"])
        wrong = {p: got[p] for p in flows if got[p] != flows[p]}
        rule("B8, S3 each flow is listed once", not wrong, n, f"{len(wrong)} {wrong}")


def check_limits() -> None:
    calls = [n for n in notes["limited"] if n["status"] == 200]
    for n in calls:
        rule("X9 a tenant's max_calls holds", sum(o["up"] <= n["up"] < o["left"] - 0.1 for o in calls) <= 4 or dark(n["up"] - 8, n["up"]), n)
        rule("X9 max_call_s holds", n["left"] - n["up"] < (9 if near(n["up"] + 7, n["up"] + 9) == "calm" else 14) or dark(n["up"], n["left"]), n)
        rule("B1 no call is cut early", not n["cut"] or n["left"] - n["up"] > 7 or dark(n["from"], n["left"]), n)
        mine = [r for r in records.values() if r["sip_call_id"] == n["call_id"]]
        rule("B8 a silent call has one record", len(mine) == 1, n)
        for r in mine:
            rule("R3 a silent call's bill", -1 < (over := r["billable_ms"] / 1000 - (n["left"] - n["up"])) < 1 or over < 0 and near(n["from"], n["left"]) not in ("calm", "drain"), n, f"{over:.1f} {r['id']} {r['cause']} {n}")
    for n in notes["limited"]:
        rule("X9 no place is lost", n["status"] == 200 or not n["last"], n)


def check_access() -> None:
    for n in notes["token"]:
        rule(f"X24, X25, X28 a token: {n['step']}", n["status"] in (0, 502, 503, {"new": 200, "revoked": 401}.get(n["step"], 403)) and set(n["tenants"]) <= {"t1"}, n)
    for n in notes["ready"]:
        parted = any(f["from"] + 1.5 < n["from"] and n["to"] < f["to"] - 0.2 and (f["kind"] in ("cut", "island", "rackcut") and n["node"] in f["nodes"] or f["kind"] == "split") for f in faults)
        rule("O27 /readyz", n["status"] != 200 if parted else n["status"] == 200 or near(n["from"], n["to"], 6) != "calm", n)
    for log in folder.glob("*.log"):
        text = log.read_text()
        rule("X34 no log has a password", not any(word in text for word in ("k7Qz9x", "trunk-secret", "sixteen-characters", "inline:")), {"from": zero, "to": zero}, log)
        rule("no panic", "panic" not in text and "fatal error" not in text, {"from": zero, "to": zero}, log)


def check_calls() -> None:
    by_call_id = {leg["call_id"]: leg for leg in legs}
    for n in notes["hangup"]:
        r = records.get(n["call"]["id"])
        rule("R1 a listed call has a record", r, n)
        if r and n["status"] in (200, 204):
            rule("`hangup` ends the bill", moment(r["ended_at"]) < n["to"] + 1, n, f"{r['cause']} {moment(r['ended_at']) - zero:.2f} {n}")
            for leg in (by_call_id[line["sip_call_id"]] for line in r["legs"] or [] if line["sip_call_id"] in by_call_id):
                end = next((at for at, what, _ in leg["notes"] if what == "end"), float("inf"))
                rule("`hangup` clears each end", end < n["to"] + 9 or dark(n["to"], n["to"] + 9), n, f"call {leg['call']} leg {leg['id']} {end - zero:.2f}")
        elif r and n["status"] == 404:
            rule("`hangup` finds a live call", moment(r["ended_at"]) < n["to"] + 0.3, n)
    for n in notes["complete"]:
        wrong = {i for i, r in records.items() if moment(r["ended_at"]) < moment(n["until"])} ^ set(n["ids"])
        rule("R10, R9 records are final up to complete_until", not wrong and len(set(n["ids"])) == len(n["ids"]), n, wrong)
    owners, epochs = dict[tuple[str, int], str](), dict[str, int]()
    for n in notes["calls"]:
        for call, epoch, owner in n["calls"]:
            rule("B4, B5 one owner an epoch, which never falls", owner == owners.setdefault((call, epoch), owner) and epoch >= epochs.get(call, 0), n, f"{call} {epoch} {owner!r} {owners[call, epoch]!r}")
            epochs[call] = epoch
            rule("R1 a listed call has a record", call in records, n, call)
    for r in records.values():
        for o in r["owners"] or []:
            rule("B5 a record names its owners", owners.get((r["id"], o["epoch"]), o["node"]) == o["node"], {"from": moment(r["started_at"]), "to": moment(r["ended_at"])}, r)
    for n in notes["status"]:
        held = Counter(a for node in n["status"]["nodes"] for a in node["addresses"] or [])
        rule("B4 an address has one holder", max(held.values(), default=1) == 1, n, held)


def check_history() -> None:
    heads, sequence = defaultdict[str, list[int]](list), 0
    for n in notes["event"]:
        e = n["event"]
        if "error" in e:
            rule("O23 the history can be resumed", "no longer" not in str(e), n)
            continue
        if "call" in e and not e.get("partial") and sequence:
            rule("O23 the history misses and repeats nothing", e["sequence"] == sequence + 1, n, f"after {sequence}: {n}")
        if "call" in e:
            heads[e["call"]].append(e["head"].get("Epoch", 0))
        sequence = 0 if e.get("partial") else e["sequence"]
    first, last = notes["event"][0]["to"], notes["event"][-1]["to"]
    for r in records.values():
        if first + 1 < moment(r["started_at"]) < moment(r["ended_at"]) < last - 1:
            n, seen = {"from": moment(r["started_at"]), "to": moment(r["ended_at"])}, heads[r["id"]]
            rule("O23, B5 the history has each owner, in order", seen == sorted(seen) and {o["epoch"] for o in r["owners"] or []} <= set(seen), n, f"{r['id']} {seen} {r['owners']}")
    accounts = notes["takeovers"][0]["items"] if notes["takeovers"] else []
    for pair, count in Counter((a["lost"], a["survivor"]) for a in accounts).items():
        rule("O31 one account of a takeover", count == 1, notes["takeovers"][0], pair)


for check in (check_changes, check_phones, check_limits, check_access, check_calls, check_history):
    check()
(folder / "looked.json").write_text(json.dumps(looked))
print("operators:", sum(looked.values()), "checks of", len(looked), "rules")
for name, cases in sorted(found.items()):
    print(f"{len(cases):5} {name}", *(f"\n          {text}" for text in cases[:2]))
sys.exit(1 if found else 0)
