#!/usr/bin/env python3
"""check_doubt.py FOLDER lists the bills whose true length lies outside their doubt. It does not know the errors that docs/call-records.md lists."""

import sys
from collections.abc import Iterator

import check as c

# The load dates its own notes a little late.
SLACK = 0.05


def bills(leg: c.Leg) -> Iterator[tuple[str, c.Json, float, float]]:
    """Each comes with the least and the most that can be true."""
    talkers = [other for other in c.calls[leg.call] if other.up < c.NEVER]
    for line in c.lines[leg.call_id][:1]:
        yield "leg", line, min(t.end for t in talkers if leg.up < t.end or t is leg) - leg.up, leg.end - leg.up
    if leg.role == "caller" and len(talkers) == 2 and all(t.when("refer") == c.NEVER for t in talkers):
        length = max(0, min(t.end for t in talkers) - leg.up)
        for record in c.records[leg.call_id][:1]:
            yield "call", record, length, length


def findings() -> Iterator[str]:
    for leg in c.legs:
        if leg.up < leg.end < c.NEVER and any(leg.peers()):
            for what, bill, least, most in bills(leg):
                billed, doubt = bill["billable_ms"] / 1000, bill.get("doubt_ms", 0) / 1000
                if abs(off := billed - min(max(billed, least), most)) > max(1, doubt) + SLACK:
                    yield f"call {leg.call} {leg.name}: the {what}'s bill is off by {off:+.2f} s, with a doubt of {doubt} s ({c.near(leg.up, leg.end)})"


found = list(findings())
print(f"{len(found)} bills are outside their doubt", *found, sep="\n")
sys.exit(1 if found else 0)
