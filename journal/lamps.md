# Lamps

## The problem

A busy lamp shows another phone's calls. That phone's calls can be owned by any server, and the lamp's subscription is held by any other, and either can die. With ten lamps on each
phone, one internal call changes some sixty lamps. None of that may slow a call or a takeover.

## Where the state lives

| Option | For | Against |
|---|---|---|
| Index calls by phone in the ledger, and let servers follow its changes | The lamp is derived from the truth, so it cannot stay wrong | A 180 is not saved, so a ringing lamp would need a write that calls do not have. Each server's feed costs the members time, and they are the bottleneck. |
| A broker for each tenant, chosen by hash | Owners need not know who watches | Two hops, and a third kind of server to take over |
| **Owners publish straight to the servers that watch the tenant** | No store work, one hop, and nothing is sent while nobody subscribes | Messages can be lost, so the state must heal |

Only the last was built. The first two were rejected on these arguments, without measurements.

Healing has one rule. News is numbered and comes twice a second even when there is none, so a watcher notices any loss and asks for everything again. A call that nobody vouches for
leaves the board after 2 s. The same timer covers a dead owner, a handover and a new session, and lets a lamp stay lit through all three.

Subscriptions are stored, like bindings, under their address and without a deadline. A stateless design was considered, since a refresh carries the whole dialog. But the heir must
send NOTIFYs long before the next refresh, and to do so it must know of the subscription.

## What an heir sends

It does not know what each phone last saw, and storing that would cost a write for each NOTIFY. Telling every lamp at once is a rush of tens of thousands of requests. So publishers
remember which phones changed in the last 15 to 30 s. The heir tells those lamps and the lit ones at once, and all others at 1,000 a second, as a net under the first rule.

CSeq and the document's version rise by 65,536 for each epoch of the address, as in a call. RFC 4235 allows a gap in versions when each document is the full state.

## What was measured

[Performance](past-runs.md#lamps) has the runs. Undisturbed, the p99 is a quarter of the aim. Through a loss it is about 1.3 s, because the heir waits 0.3 s and then reads
some 67,000 subscriptions, 500 at a time, and can tell none of them before it has read it. Reading faster would compete with the calls' claims. It was not tried.

The worst silence was higher with lamps than without. The first guess was the benchmark's own collector, but switching that off left 78 to 186 ms against 63. Four more runs noted when
each gap began. The gaps at the loss stayed under 80 ms. The longer ones, of up to 127 ms, came about 4.2 s later, in three of the four runs, and hit many calls at once.
The suspect is the heirs' collector. In a fifth run, with `GODEBUG=gctrace=1`, their live heaps grew to 150 MB, and about 4 s after the loss both collected at once for 100 ms, on all the
cores that they shared with the phones. That run had no long gap, so the cause is not confirmed. Subscriptions without pointers would be the thing to try.

## Pickup

The picker's INVITE could have been routed to the ringing call as one more event. But its copies and its CANCEL hash to another call id, and would each need the same search, which
fails once the call is answered. As a call of its own that is then joined, it reuses the attended transfer's path, with its one transaction and its fault tests. The price is a second record.

## Tests

`TestNoLampStaysWrong` loses a fifth of all messages while calls change owners, an address moves and a server dies. The simulation's office stories do the same with real calls.
