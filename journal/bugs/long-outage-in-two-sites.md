# Three broken promises after a long outage in two sites

This bug is open. The audit saw it once, at e1c648c1, on eight saturated cores. Four of five nodes were down for about 40 s, and the run's 42 other faults broke nothing.

| Promise | What happened |
|---|---|
| P6 | By the audit's count a carrier's call through a menu lasted 55.7 s, and it was billed for 60.0 s with no doubt. The carrier got our BYE at 60.0 s. |
| P1 | A carrier in an attended transfer heard nothing for 10.9 s after they were back. |
| P9 | Four connections on TCP or TLS were reset, about 50 s after the outage had begun. |

None of them has been traced. The last two may be [phones that were unheard](phone-unheard-after-outage.md) after the outage.

    test/open/audit --seed 2803 --sites 20ms --services --rate 4 --phones 120 --faults long-outage

Servers that survive an outage now [hasten their phones too](history-tcp-phone-of-surviving-server-unheard.md). One lighter run since, with one long outage, had no reset, no wrong bill and at most 181 ms of silence after it. The same run had broken four connections in each outage before.
It failed later, on an overloaded machine, after a cut between the sites: the cluster was not back at work within 200 s, a call to a browser got 480, and three ends got a needless re-INVITE. Leases kept lapsing meanwhile, and a parted server waits for a calm minute. That was not traced further.

    audit run --length 4m --seed 2803 --sites 20ms --services --rate 2 --phones 100 --faults long-outage,site-loss,site-cut,site-freeze

## The resets, traced

[The resets are fixed](phone-whose-last-ack-was-lost-ignores-hints.md). With `--faults long-outage` alone, five outages broke seven connections and two lamps before, and none afterwards. That run still failed:

- Five calls through a menu were billed 5 to 75 s beyond the audit's count, and two of those callers were never cleared. Both showed before the fix too.
- Two callers whose callees were gone before the answer stayed connected, and were billed for 75 s. That showed in both runs after the fix, and not in the two before it. In the one that was read, the cluster answered as a ring group's time ran out, so the audit may misjudge an overflow.
- The caller of one call that was picked up waited for its answer.

An earlier run, on overloaded cores, also had one callee hung up just after an outage in which it had answered.

## The bills, traced

The three findings in that list were the audit's own. In all seven bills a callee had answered in an outage, and had given up for want of its ACK.

| Calls | What happened | What the audit does now |
|---|---|---|
| Five through a menu | The script went on to talk with the callee that had gone, and dated the call's end from a hang-up that sent nothing. Three callers were cleared after the outage, and for two the group's other phones rang on. | The caller must be cleared, or another phone must still ring. The end is the caller's real one. |
| Two to a group | The others rang on for 120 s, and then the group's mailbox answered. | Such a caller hangs up, and its bill is checked like any other. |
| The pickup | The caller's INVITE had timed out before the pickup. | It expects no answer then. |

An overloaded run showed a fourth flaw. A caller spent 207 s in a menu, so the group's phones took it for the same caller's next call, and the audit reported crossed audio and double INVITEs. They now expect a menu's call for as long as it can take.
That run also had 15 short bills, of which four were read: three had a doubt that covered them, and one was 2 s short without any.

One run since, with six outages and 1,624 calls, had no wrong length. It shared its cores with builds, and still failed on these, of which only the whisper was traced:

- A browser's connection carried nothing after an outage, and broke about 50 s later.
- A carrier heard a supervisor's whisper.
- Two queues' waits were flagged, two bills had a needless doubt, and one more lamp was stale.

## The whisper, traced

The finding was the audit's own: it gave the agent and the supervisor the same tone, 35. It deals 32 tones in turn, the supervisor's before the call rings and the agent's afterwards. The outage held the INVITE up for 31.5 s, and the count came round meanwhile.
The carrier heard that tone in one unbroken stream, which began 33 ms before the supervisor dialled, so it was the agent's. No other call of the run had a listener and a speaker with one tone. No call was handed to the agent.

`whisper` in audit/traffic/mixes.go now takes its three tones in one step, and so does `room`, which could meet the same flaw.
