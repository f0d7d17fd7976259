# How far a panic reaches

## Problem

Takeover copies a fault that depends on a call. With a panic planted in a call's step, one INFO and its retransmissions crashed all five servers of a cluster, nine times in 50 s,
because each copy reached the address's next holder. A panic could also become a hang: the loop deferred a wait for its other goroutines, which ended only with the incarnation.
No real trigger is known.

## What may be recovered

A recovered panic leaves whatever was being changed half changed. So the question for each place was whose state that is.

| Place | State | Choice |
|---|---|---|
| The SIP parser | None | Recover inside `sip.Parse`, which covers its five callers. |
| A call's methods | That call's value | Recover, and throw the value away. |
| The edge, the registrar, the lamps | Tables whose locks are all released by `defer`, and whose writes the ledger checks | Recover. A stale entry costs less than a crash of every server. |
| The owner's own code | Whether a call is busy or has a write under way | Exit. A call left busy would never get its record, and an heir mends that. |
| An anchor's work on a packet, its music or its report | That anchor alone, under a deferred lock | Drop the packet or report. Its parsers are fuzzed. |
| The rest of the relay | Shared among threads | Exit. |

The first thought was a `recover` around `Step`. But the owner calls twelve other methods of a call from eleven places, and `Anchors`, `Summary` and `Encode` run after nearly every step.
So the owner holds each call behind one type that guards all of them. It embeds nothing, and a new method does not compile until it is guarded.

## How to end the call

| Option | Result |
|---|---|
| Drop the event and go on from the last save | Kindest, but what was not saved, such as probes' CSeqs, is lost at each retransmission, and a panic at a timer would repeat for ever. Not built. |
| Step the half-changed value with a hang-up | It could save or send nonsense. Not built. |
| Claim the call back from the ledger, as after a handover | The first plan, since it gives a fresh value and a new epoch for nothing. The ledger refuses it: only an offered call or a fenced owner's can be claimed. |
| Keep the last saved bytes in memory, decode them, and end that | Chosen. It keeps one more copy of each call's value. The legs' CSeq jumps by an epoch, as at a takeover. |

One remedy is not enough, since the panic may lie in code that every step runs. There are three, each with less of the call's code: a step that ends the call in the usual way; `Abandon`, which
writes one BYE for each end and closes the bills at the present time; and a record made from the ownership record alone, which existed already for unreadable values.
Without the second, a panic in every step left a carrier's leg up and billed the call nothing.

## A call that kills without a panic

An endless loop or an overflow of the stack cannot be recovered. The claims of a call count its heirs for nothing: its epoch rises, and the epoch of its last save does not.

| Option | Why not |
|---|---|
| End a call after some heirs have died without saving it | The calls that are filed under the same address travel with it, so hundreds would be ended with it. |
| The same, but start each at a random time, so that half are saved in each round | After five more crashes, 1 in 32 of them would be left. |
| Name the running call in a mapped file, which the restarted node reads | It is exact, but each server must die once to learn it, or tell the others by a new command. |
| Note in the ledger that a suspect is about to run, at a random time within 1 s | Chosen. Another call gains a note only if the server dies between its two writes, and needs two in a row. |

Those figures are reckoned, not measured. In the simulation, four heirs die before the call is ended, in each of 20 seeds, and another call of the same phone goes on.

One death cannot be enough while a server dies without a word. Its heir then sees just what it sees after a power cut, and must keep every call. Nor can one trial be, since a second crash may fall between a call's two writes.
A dying server could name the call: as it exits after a panic in the owner's code, or from the watchdog while the stack grows. The owner's panic may have another cause than the call that it was running, so even that should end a call only at the second death. It needs a new message between servers, has no known trigger, and is not built.

## The exit

`panics.Exit` is deferred after each clean-up that waits for other goroutines. It first used the runtime's status, 2. That would have left the node down,
because the package's unit takes 2 for bad configuration and does not restart. It also exits after 100 ms if nobody reads its standard error.

## Proof

`test/mutants` builds the program with panics planted through `go build -overlay`, so the product has no switch for them.

- In the simulation, a call panics at each of its steps in turn, once and from then on, and in each of six other methods. The usual judge holds every run to one record, a right bill and no end left up.
- In a real cluster, a header makes the parser, the screen, the edge, the registrar and a step panic. No server exits, and another call's audio goes on. A panic in the owner ends one process.
