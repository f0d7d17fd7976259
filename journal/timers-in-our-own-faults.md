# Timers in our own faults

A timer that runs out says something about an end only if the end could have answered. Calls already allowed for an outage of the store, a stall and a takeover, since they take no step in those and are told first when they end.
A cut of every server's uplink was different. Calls went on taking steps, and were told only afterwards. [All calls were cleared](bugs/outage-long-uplink-cut-clears-live-calls.md) after 40 s.

| Option | Why it was chosen or not |
|---|---|
| Suspend the calls, as in an outage | Orders, hang-ups by the operator and ends at other servers would wait too, and a server can be wrong about its cut. |
| Hold back the time by which a step judges its timers | A deadline that has passed and does not fire asks for a step at once, without end. Copies would stop too. |
| Have the holder tell every call, again and again | It needs a new message, and work for each call while the cluster is in trouble. An heir would have missed it. |
| Read the view at each step, and restart the timers | Chosen. The finding is in the view already, at every level. A timer can run out only in a step, so none is missed. |

Two things were wrong at first. The wait between a re-INVITE's copies doubles, so with its timer restarted it grew past a minute, and a hang-up in the cut was found late. It is now held to 4 s.
And in a cut of only the way back [our own probe ended the call](bugs/outage-one-way-cut-ends-probed-calls.md).

Testers then found three timers that had been left out: [a ring time](bugs/outage-answer-in-cut-taken-for-no-answer.md), [a menu's and a mailbox's](bugs/outage-cut-ends-calls-in-menu-and-mailbox.md), and [a phone's own TCP](bugs/outage-cut-clears-phone-that-backs-off.md).
They also found two silences that pass for a cut: [a phone that has gone](bugs/outage-gone-phone-taken-for-cut.md) and [a dead connection](bugs/trunks-dead-connection-taken-for-cut.md).

A server cannot tell a cut from the loss of all its ends. So calls wait for 10 minutes at most, which is twice the longest fault that the tests play.
A callee that has not responded at all is not waited for, since its call is better served by the next that can be tried.

An idle server with fixed addresses never finds itself cut off, so [its BYE goes by its trunk's probes](bugs/outage-cut-of-idle-fixed-servers-leaves-carrier-uncleared.md).
