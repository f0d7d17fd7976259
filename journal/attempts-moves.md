# Attempts at faults in the moves of addresses

| Fault | What was run | Result |
|---|---|---|
| A drain or a return home in a cloud's outage strands an address. | Its script, with hooks that fail and that hang | [Fixed](bugs/fence-drain-in-cloud-outage-strands-address.md). Not tried without `CAP_NET_RAW` or with a `move_time` under 200 ms, where the hand-over goes first. |
| With `sockets`, a drain's gap includes a write. | Its script | [Fixed](bugs/fence-hook-drain-gap-with-sockets.md) |
| A drain gap of 1,458 ms | `very-slow-moves --seed 730113` | [The lab's fault](bugs/lab-blames-a-drain-for-other-silence.md). The gap was then 47 ms. |
| An address on its way is given up for a silent carrier. | The same | [Fixed](bugs/slow-move-restarted-for-a-silent-carrier.md) |
| A bill is 1,015 ms short, with no doubt. | Seen once in the same | A lead. The target of a blind transfer answered at an address on its way, so the server never heard it. Its leg has a doubt, but the record, which ends when the transferor left, has none. |
| Supervisors in browsers have gaps in a drain. | Four servers in two sites, with 35 calls | [The lab counted their handshakes](bugs/lab-blames-a-drain-for-other-silence.md). The run still fails: one handshake took 720 ms, which is 311 ms over its allowance, and a room's caller waited 204 ms for its first audio. No address moved during either. No audio that had begun paused for over 91 ms. |
| A kill resets connections on loopback. | Twelve kills | [Fixed](bugs/loopback-kill-resets-connections.md) |
| Missing re-INVITEs with slow moves | Nine servers and 250 calls on three cores, which was void | [Fixed](bugs/heir-paces-reinvites-too-slowly.md) later, by lending turns. |
| A server that reaches too few grantors rejoins and is fenced every few seconds. | `test/repro/fence-server-without-grantors-rejoins` | [Fixed](bugs/fence-server-without-grantors-rejoins.md): one fence in place of six, and work 3 s after the cut. |
| A re-INVITE leaves 1 s late after a broken drain with fixed addresses. | The audit's seeds 224 and 229, with `--fixed --faults broken-drain`, for 3 minutes each | [Two causes, both fixed](bugs/reinvite-waits-for-a-lost-holder.md). Seed 229's worst silence fell from 1,116 to 399 ms. |
| A carrier that held a call hung up 11 ms before a broken drain, and was billed 89 ms of 2.8 s. | Seen once in seed 224 | A lead. The bill is within its doubt of 3.6 s, but the audit allows 1 s. |
| With a slow hook, calls get no final response, and audio stops outside any fault. | `history/run.py --mode hook --hook-delay 1.5 --faults kill,drain`: 930 calls and 9 faults | Neither showed. The worst silence outside a fault was 0.13 s. |
| A lamp is wrong around a pause with fixed addresses. | `--mode fixed --faults pause` twice: 1,606 calls and 18 pauses | No lamp was wrong. Calls of the carrier on TCP were silent for up to 15 s, and some of its requests got 408, as `history/README.md` expects of those sent to a lost address. The longest was of an end that refused each re-INVITE with 491. An emergency call that rang when its fixed address was lost got 408. |
| SRTP is unreadable in a cut from the ends. | `--faults deaf` and `--faults deaf,uplink`: 1,666 calls and 13 cuts | No packet was. The run with cuts of all uplinks for 31 s, on crowded cores, had three wrong legs' bills and four wrong lamps, which were not traced. |
| A probation outlasts the audit's 200 s. | Seed 2803 with two cuts between sites, and with ten faults of sites | [Fixed](bugs/brief-lapses-prolong-probation.md). The ten faults ran only before the last fix, on three crowded cores. They also broke rules of P6, P7 and P12, which were not traced. |
