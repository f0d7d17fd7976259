# One time for the cluster

## Problem

Each process told the date by its wall time at start plus the time since. That made a *step* of the wall clock harmless, and the test on separate machines, which steps the clocks of running nodes, passed.
It also meant that a node which *started* with a wrong clock kept it for life, even after NTP had put the machine right. A machine that boots after a power loss is just where that happens.

No run showed this. It was found by reading `clock.Now` against the promise that wall clocks may differ, and asking who compares two nodes' times:

- A call's answer time and deadlines are saved as dates. An heir an hour ahead bills an hour too much, and finds the call's timers run out.
- A holder dates a BYE, and an anchor a sign of life, for an owner elsewhere.
- Retention deletes by date, so a member that starts a year ahead deletes records that are not due.

The lab could not have found it: on one machine all processes share a wall clock, and on separate machines the clocks were set only after the start.

A build that gave one server of three a clock an hour ahead confirmed it. In `small-server-loss` the calls that it took over were billed 1 h 0 min 10 s for 10 s. With the rule below, no bill was a second off.

## Options

None of these was timed; the choice is about how many places must be right.

| | For | Against |
|---|---|---|
| An heir shifts a call's times by its difference from the old owner | No node's clock moves | Needs the difference from a dead machine, and the same for every message with a time. Leaves records and retention wrong. |
| A node whose clock is apart refuses to start | Simple | A wrong clock then costs a server, or a member, just after a power loss |
| Follow the store's leader | One source | The leader may be the one that is wrong |
| **The median of the members** | Everything that reads the time stays as it is | One request to each member every 10 s |

## The rule

A starting node takes the *calendar* of a member that already has one, not the wall clocks. Else a rolling restart after NTP had mended the machines would move the time under live calls.
That alone would keep a wrong founding time for ever, so all nodes slew toward the median wall clock at 0.05%, which adds under 1 s to a call of half an hour.

A reading counts only by how far it lies outside the interval from asking to hearing. So delay, a TLS handshake or a freeze can never move a calendar that is right, and where the clocks are right nothing changes.
A wrong one ends up within a round trip and 50 ms of the members.
