#!/usr/bin/env python3
"""check_wide.py FOLDER holds a history of `run.py --wide` to the promises that check.py leaves out, and counts the cases of each."""

import json
import re
import sys
from collections import Counter, defaultdict
from itertools import pairwise

from check import NEVER, Json, Leg, calls, cluster, dark, faults, flag, found, legs, lines, moment, near, records, without

cases = Counter[str]()
dialogs = [leg for leg in legs if leg.role not in ("binding", "lamp", "mailbox")]
by_call_id = {leg.call_id: leg for leg in dialogs}
crashes = [f for f in faults if f["kind"] not in ("drain", "repin")]
LIMITED, LIMIT, PACE = f"t{len(cluster.get('views', ())) - 1}", 12, 5  # As `widen` in run.py has them.


def expect(rule: str, holds: object, leg: Leg, at: float, text: object = "", size: float = 0) -> None:
    cases[rule] += 1
    if not holds:
        flag(f"{rule}: NOT SO ({near(at - 1, at)})", leg, at, str(text), size)


def lit(since: float, until: float) -> float:
    return sum(b - a for a, b in without([(since, until)], dark))


def tenant_of(leg: Leg) -> str:
    return leg.who.partition("@")[2].removesuffix(".test") if leg.who[0] != "@" else ""


def offers(leg: Leg) -> list[tuple[float, str, int, str]]:
    """The server's descriptions, each at its first arrival: anchor, version and key."""
    seen = dict[tuple[str, int, bool], tuple[float, str, int, str]]()
    for m in leg.messages:
        if m.way == "in" and (sdp := re.match(r"([\d.]+:\d+) \w+ v(\d+)(?: (\S{4})(?: |$))?", m.detail)):
            seen.setdefault((m.branch, m.seq, m.status >= 200), (m.at, sdp[1], int(sdp[2]), sdp[3] or ""))
    return list(seen.values())


def check_streams(leg: Leg) -> None:
    for s in leg.heard:
        expect("S37 a stream does not step back", not s.get("back"), leg, s.get("back", [[s["from"]]])[0][0], s)
        if s["speaker"] >= 0:
            expect("C15 plain RTP keeps its header", not s.get("changed"), leg, s["from"], s)
    for before, after in pairwise(offers(leg)):
        expect("C13 an SDP's version does not fall", after[2] > before[2] or after[1:] == before[1:], leg, after[0], (before, after))
        expect("X13 an end's key stays", after[3] == before[3] or not before[3], leg, after[0], (before, after))


def check_ports() -> None:
    uses = defaultdict[str, list[tuple[float, Leg]]](list)
    for leg in dialogs:
        for anchor, at in {anchor: at for at, anchor, _, _ in reversed(offers(leg))}.items():
            uses[anchor].append((at, leg))
    for anchor, each in uses.items():
        for (_, old), (at, new) in pairwise(sorted(each, key=lambda use: use[0])):
            if old.call != new.call and old.up < NEVER:
                expect("S38 a freed port rests", at > old.end + 9.5, new, at, f"{anchor}, {at - old.end:.1f} s after call {old.call}")


def check_privacy(leg: Leg) -> None:
    mine = tenant_of(leg)
    if mine:
        expect("X31, X32 a phone is shown no other domain", all(name == f"{mine}.test" for name in leg.shown if name.endswith(".test")), leg, leg.messages[0].at, leg.shown)
    if mine or leg.who == "@pbx":
        expect("X10 a hidden number is shown to no phone or lamp", not hidden.intersection(leg.shown), leg, leg.messages[0].at, hidden.intersection(leg.shown))


def check_invite(leg: Leg, said: Json) -> None:
    caller, at = calls[leg.call][0], leg.messages[0].at
    expect("X11 a location goes with emergency calls only", bool(said["Geolocation"]) == ("911@" in said["uri"][:8]), leg, at, said)
    if "+1992" in said["uri"]:
        expect("S23 a forward keeps Identity", f".c{leg.call};" in said["Identity"] and caller.first("signed") in said["P-Asserted-Identity"] and said["Diversion"], leg, at, said)
    if leg.who == "@trunk0" and cluster["mode"] != "fixed" and not any(f["kind"] == "repin" for f in faults):
        expect("S16 a trunk's requests leave from its address", all(m.address.endswith(".101") for m in leg.messages if m.way == "in" and not m.status), leg, at)
    if leg.why == "refused 503" and caller.first("final") != 487 and not any(o.when("refer") < NEVER for o in calls[leg.call]) and near(at - 1, at + 1) in ("calm", "drain"):
        expect("S21 the next trunk is tried", any(o.id > leg.id and o.who != leg.who for o in calls[leg.call]) or caller.when("gave_up") < at + 1, leg, at)
    if leg.who[0] == "2" and leg.why in ("refused 486", "refused 302") and near(at - 1, leg.end + 1) in ("calm", "drain"):
        expect("S20 a forward or 302 is followed", any(o.id > leg.id for o in calls[leg.call]) or caller.when("gave_up") < leg.end + 1, leg, leg.end)


def check_mailbox(box: Leg) -> None:
    sets, told = list(zip(box.noted("box_set"), box.noted("box_status"))), box.noted("box_told")
    for (asked, count), (at, status) in sets:
        expect("S12 a mailbox's NOTIFY gets 200", status == 200 or near(asked, at) not in ("calm", "drain"), box, at, status)
        if status == 200 and box.when("stop") > at + 15:
            wait = lit(at, min((t for t, (n, *_) in told if n >= count), default=box.when("stop")))
            expect("S12 a phone is told its mailbox", wait < (2 if near(at, at + wait) == "calm" else 9), box, at, f"{count} after {wait:.1f} s", wait)
    seen = set[tuple[str, int]]()
    for index, (at, (count, _, call_id, seq)) in enumerate(told):
        if (call_id, seq) not in seen:
            expect("S12 a message lamp does not go back", count >= max((n for _, (n, *_) in told[:index]), default=0), box, at, told[max(0, index - 2) : index + 1])
        seen.add((call_id, seq))


def check_alert(leg: Leg, r: Json) -> None:
    desk = next(b for b in legs if b.role == "binding" and b.who == f"200@{r['tenant']}.test")
    extension, at = leg.who.partition("@")[0], leg.messages[0].at
    if any(o.role == "callee" for o in calls[leg.call]):
        expect("S26 the webhook is told of an emergency call", any(a["call"] == r["id"] for a in cluster["alerts"]), leg, at, r["cause"])
        expect("S26 the front desk is told of an emergency call", any(t > at and extension in text for t, text in desk.noted("alert")), leg, at, r["cause"])


def check_record(r: Json) -> None:
    if not (leg := by_call_id.get(r["sip_call_id"])):
        found["R1 a record is of no call"].append((0, json.dumps(r)))
        return
    since, until, group = moment(r["started_at"]), moment(r["ended_at"]), calls[leg.call]
    struck = sum(len(f["nodes"]) for f in crashes if f["from"] < until + 33 and since < f["to"] + 3)
    expect("R2 takeovers are no more than the faults", r["takeovers"] <= struck, leg, until, (r["takeovers"], r["owners"]))
    expect("R2 silent_ms is a part of the bill", 0 <= r["silent_ms"] <= r["billable_ms"], leg, until, (r["silent_ms"], r["billable_ms"]))
    expect("R3 the bill is the time from answer to end", abs((until - moment(r["answered_at"]) if r["answered_at"] else 0) - r["billable_ms"] / 1000) < 0.1, leg, until)
    expect("R1 a record starts with its INVITE", leg.messages[0].at - 0.3 < since < min(leg.when("final"), until) + 0.3, leg, since)
    if leg.noted("old_copy"):
        expect("R6 a late copy of an INVITE rings nobody", len(records[leg.call_id]) == 1, leg, leg.when("old_copy"), [(o["status"], o["cause"]) for o in records[leg.call_id]])
    if leg.noted("emergency") and cluster.get("views"):
        check_alert(leg, r)
    elif r["tenant"] == LIMITED and r["billable_ms"]:
        expect("X9 a call ends at max_call_s", lit(until - r["billable_ms"] / 1000 + LIMIT, until) < (1 if near(since, until) in ("calm", "drain") else 6), leg, until, r["billable_ms"])
    if r["cause"] == "max_length":
        expect("X9 and not before it", max(o["billable_ms"] for o in [r, *r["legs"]]) > LIMIT * 1000 - 1000 or near(since, until) != "calm", leg, until, r["billable_ms"])
    if leg.role == "caller":
        made = sum(status == 200 for o in group for status in {s for _, s in o.noted("transfer_outcome")})
        expect("R1 a record lists its transfers", made <= len(r.get("transfers", [])) <= sum(len(o.noted("refer")) for o in group), leg, until, (made, r.get("transfers")))
    for transfer in r.get("transfers", []):
        if other := transfer.get("consultation"):
            expect("R17 a consultation ends as transferred", final.get(other, {}).get("cause") == "transferred", leg, until, final.get(other))
    if r["cause"] == "transferred" and leg.first("final") == 200:  # One that still rang may have failed since.
        expect("R17 and another record names it", r["id"] in joined, leg, until)
    for line in r["legs"] or []:
        if end := by_call_id.get(line["sip_call_id"]):
            spoke = sum(s["packets"] for s in end.spoke)
            expect("R1 a leg has no more packets than its end sent", line.get("packets", 0) <= spoke, end, until, (line, spoke))
            if end.role == "callee" and end.up < NEVER and any(end.peers()):
                expect("R1 an answered leg has status 200", line.get("status") == 200, end, until, line)
            if tenant_of(end) and cluster.get("views"):
                expect("R18 a leg is in its tenant's list", line["sip_call_id"] in listed[tenant_of(end)], end, until, line)


def check_views() -> None:
    for tenant, rows in cluster.get("views", {}).items():
        for r in rows:
            text, leg = json.dumps(r), by_call_id[final[r["id"]]["sip_call_id"]]
            others = [end.name for line in r["legs"] or [] if (end := by_call_id.get(line["sip_call_id"])) and tenant_of(end) not in ("", tenant)]
            expect("X31 a tenant sees only its own legs", not others and set(re.findall(r'"(t\d+)[".]', text)) <= {tenant}, leg, moment(r["ended_at"]), text)
            expect("X10 a record shows no hidden number", not hidden.intersection(re.findall(r"1999\d{7}", text)), leg, moment(r["ended_at"]), text)


def check_pace() -> None:
    """Refreshes are not paced, so ends with a session timer are left out."""
    sent = sorted((at, leg.id) for leg in dialogs if leg.who == "@trunk0" and leg.call < 1_000_000 and "timer" not in leg.name
                  for at in {m.seq: m.at for m in reversed(leg.messages) if m.way == "in" and m.method == "INVITE" and not m.status and m.at > leg.up}.values())
    for index, (at, number) in enumerate(sent if cluster.get("views") else []):
        expect("S17 re-INVITEs keep to the carrier's rate", index <= PACE or at - sent[index - PACE - 1][0] > 0.9, legs[number], at)


hidden = {leg.first("hidden") for leg in dialogs} - {None}
final = {r["id"]: r for r in cluster["records"]}
joined = {t.get("consultation") for r in final.values() for t in r.get("transfers", [])}
listed = {tenant: {line["sip_call_id"] for r in rows for line in r["legs"] or []} for tenant, rows in cluster.get("views", {}).items()}
for leg in legs:
    if leg.role == "mailbox":
        check_mailbox(leg)
    elif leg.messages:
        check_privacy(leg)
for leg in dialogs:
    check_streams(leg)
    if leg.role == "callee":
        expect("R1 a leg that rang is in one record", len(lines[leg.call_id]) == 1, leg, leg.messages[0].at, leg.why)
        expect("B8 nobody is rung for no call", leg.call >= 0, leg, leg.messages[0].at, leg.first("invite"))
    if leg.call >= 0 and (said := leg.first("invite")):
        check_invite(leg, said)
for r in cluster["records"]:
    if r["tenant"] not in ("ops", "few"):  # Those of the operators.
        check_record(r)
check_ports()
check_views()
check_pace()
print("cases:", json.dumps(dict(sorted(cases.items()))))
for rule, each in sorted(found.items()):
    print(f"{len(each):5} {rule}", *(f"\n          {text[:500]}" for _, text in sorted(each, key=lambda case: -case[0])[:2]))
sys.exit(1 if found else 0)
