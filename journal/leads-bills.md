# Leads on records and bills

| Lead | What was tried | Result |
|---|---|---|
| Each fault restarts the 32 s of a vanished end. | A story with a fault every 15 s | [A bug, fixed](bugs/faults-keep-a-vanished-end.md) |
| `silent_ms` misses a cut uplink under a held or muted call. | A story with a cut of 12 s | [A bug, fixed](bugs/silence-misses-a-cut-under-a-held-call.md) |
| A REFER is carried out 33 s late after a stall in which the leases hold. | Reading `withdrawLateTransfer` and its stories | [Fixed earlier](bugs/history-old-refer-carried-out.md) |
| What a server knew of an outage is lost when it is fenced, and its heartbeat holds only one time. | Tracing the seeds that failed | A bug, [fixed](bugs/bills-after-two-faults.md) in [two steps](bugs/bills-in-a-run-of-faults.md) |
| Digits ahead of a BYE delay it with no total limit. | A carrier that takes a second for each of ten | [A bug, fixed](bugs/digits-delay-a-bye.md) |
| A BYE over TCP is billed 1.7 s late after a stall. | A firewall that drops the ends' TCP for 1.4 s | [A bug, fixed](bugs/history-stalled-connection-bills-late-bye.md) for ends that talk |
| A muted end that vanishes is billed too long. | 320 stories: UDP and TCP, four times of muting and of vanishing, and then a BYE, a crash, a drain, an outage or nothing | [A bug, fixed](bugs/denied-call-billed-to-a-fault.md). Where the fault also takes its connection, it is [the open one](bugs/vanished-end-on-a-connection-billed-to-a-fault.md). |
| A carrier on TCP was billed 3.3 s short after an outage. | 24 calls on real nodes around an outage of 8 s. The carrier talked or held, and sent its BYE on our connection or its own. | All that talked, and all that hung up 1 s or more after the store's members thawed, were within 0.2 s. The four that held and hung up sooner were billed to the outage's start, which is [a known error](../docs/reference/call-records.md#known-errors). |

## Seen once in a checked record, and not traced

- After all nodes were killed, a silent call that ended at 5 s was billed 9.3 s, one emergency call got 408, and two lamps were wrong for 2.7 s.
- An heir twice answered an UPDATE with an SDP version below that of its refused re-INVITE.
- A run with a slow hook had 1.56 s of silence outside any fault, and two calls without a final response.
- Around drains with a hook of 1 s, some callees' legs were billed 1.5 to 1.7 s short. Those that were read fit a listed error.
- A lamp was wrong for 7.4 s around a pause with fixed addresses, and 40 SRTP packets were unreadable while a server was cut off from its ends.

The last check, of 956 calls at 6966c96 on a crowded machine, had no record missing or doubled. It left these:

- Just after a drain, ten ends had gaps of up to 0.25 s, a PATCH had no answer in 4.5 s, and one call's record had an outcome that the checker did not expect.
- A callee that answered in a pause has a leg without a status in its record.
- After a kill, an audio port was used again 3.6 s after its last call.

## Read later

- The SDP version is no bug. A copy of an UPDATE gets the session's accepted description again, whose version a refused offer does not raise.
- The leg without a status is as the manual has it: the heir cancelled that callee, and had no 200 of its.
- The silent call that was billed 9.3 s and the callees' short legs both fit cases that now have [a doubt](bills-from-evidence.md). Their runs were not repeated.

The others above were not tried. These are new:

- When an address goes to a server that cannot hear the ends and is given up, a call takes that for an outage of 2 s, whatever its length. `silent_ms` leaves it out, which was seen once with 5 s of silence.
- On three crowded cores, `history-silent-bye-as-store-returns-billed-short` once still billed 8 of 24 calls short, and so did its sister script for 2 of 3. That run had no trace.
  Reading found three causes, which are mended: the router kept no third copy, a first copy that was read late made the others seem early, and a second outage did not prolong the wait.

## From the work on sites

| Lead | Result |
|---|---|
| With slow hooks `silent_ms` was up to 2.1 s too long. | A silence lasted until the hook exited or a datagram of SIP came, even if audio was flowing. It now ends with the first audio. That this was the cause is by reading; the run was not repeated. |
| A call that was answered during a move of 20 s was billed 20 s short without a doubt. | `TestACallThatIsAnsweredWhileItsAddressMovesIsBilledWithinItsDoubt` plays it for either end's address, in a crash and in a drain. |
| In a roll from fcf2955 the webhook's records differed from the listed ones in `doubt_ms`. | No bug, by reading. An old sender leaves the field out, a new listing shows 0, and the checker compares whole objects. No doubt is stored until every node knows the field. |
| With a server cut off from its phones, two calls that had just been answered had a `silent_ms` of 1.06 s, and their ends saw no silence. | Seen once, and not traced. |
