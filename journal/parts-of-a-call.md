# Splitting a call into parts

## Problem

`call.step` had 197 methods and `call.leg` 69 fields, 19 of them booleans. Any line could touch anything, so nothing could be tested without a whole call, and each new feature had to read all of it.

## Options

| | |
|---|---|
| Move the methods to several receivers that each embed the step | Rejected. The counts would fall and nothing would be hidden from anything. |
| One stored state for a dialog's whole negotiation, as in RFC 6337 | Rejected. Two exchanges can be open at once: a re-INVITE that crosses ours waits beside it, and after a takeover ours goes out while an ACK is in doubt. So each INVITE has its own `session.Exchange`. |
| Keep the stored keys by embedding the new parts flat | Rejected. It needs no conversion, but six packages would share one range of numbers for ever. |
| **A package for each part with rules of its own, and an interface where a part must reach upwards** | Chosen. |

A leg sees its call only through `leg.Call`, and a hunt its legs through `hunt.Legs`. `session`, `path`, `liveness` and `transfer` need nothing from above: they return what to do.
Afterwards the step has 12 methods and a leg 22 fields, one of them a boolean.

The price is one allocation for each step, for the value behind `leg.Call`, and a conversion of legs that were stored in format 1. That is tested on seven calls as the last release wrote them.

Within `leg`, the roles (`Route`, `Recovery`, `Presence`, `Inbox`, `offers`, `wire`) are views of the same leg and hide nothing from each other. The transactions, the queue and the audio own their fields.

## How I knew that nothing had changed

The simulation prints every message, write and order to a relay. The traces of 600 seeds, 120 harsh ones and 60 of drains, 234,000 lines, were the same before and after.

Moving the code showed one fault: the address in a caller's first offer was not checked against the cluster's own, as every later description's was.
