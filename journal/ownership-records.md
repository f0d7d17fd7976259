# What a survivor reads, and how it plans

## Problem

After a loss every survivor must find the lost server's calls, agree who takes which, and know for each end whether it is local.
All of it happens inside the silence.

## Layout

Options, judged by arithmetic and not built side by side:

- **One key a call, under its owner.** Listing is one range read, but every survivor would read every value to plan: 11 survivors × 700
  calls × about 2 KB is 15 MB out of the store, and a claim would rewrite each value through Raft.
- **A small ownership record beside the value** (chosen). Survivors list about 200 bytes a call. A claim moves the small record, and reads the
  value in the same transaction, so each value is read once and not written.
- **One survivor plans for all.** That is one more hop, and one more thing that can die halfway.

The price is a second put in each save.

Even the small records were too much. On 24 separate machines, with 700 to 770 calls on the lost server, every survivor listed all of them from
the same member: about 2 MB in one burst, into a link with a queue of 2,000 packets that already carried audio. The list took 20 to 55 ms, and
20 to 250 ms when the lost server had led the store; the member's link counted drops, and TCP timeouts. On one machine the same step took 4 ms, so I had not seen it.
At 100 servers it would have been 19 MB.

- **Read ahead while the lease runs out** hides the list, but does not make it smaller. It was [added later](warm-heirs.md).
- **File each call under the address whose holder will take it** (chosen). The owner picks the address at each save. A survivor lists only the
  prefixes of addresses that it holds or inherits, so each record is read once, whatever the number of servers. What is lost: a call whose first local end dies
  with its owner goes to that end's heir, even if the other end is local elsewhere, which costs one more re-INVITE.

## Local, without a clock

The first idea was to compare an address's revision with the fence's. It fails when two servers die together: an address inherited from
the first looks local for the second's calls, though its ends have had no re-INVITE. The rule now compares the address's revision with the
*call's*: an owner saves a call after any of its addresses moves, so an address newer than the call's last save was inherited in this fault or never repaired.

## A wrong guess: least loaded heirs

The first plan gave each orphaned address to the server that held fewest, in address order. I argued that a claim that has landed cannot change
the rest of the plan, since the heir's count then includes it. A property test refuted that on its first case (4 servers, 2 lost): when a *later*
address is claimed first, its heir's higher count changes who gets an *earlier* one. No call would have been lost, since conditional writes settle
it, but survivors would have sent calls to a server that then did not get their anchor.

Addresses are now dealt out in turn by their rank among all addresses that are away from home, which no claim changes. This ignores load: after a
second loss one server can hold one address more than a count would have given it.

## One path for takeover and drain

A handover could have been one write by the old owner that names the new one. Then a lost notice leaves a call whose owner does not know of it, and
every server needs an audit of its own keys. Instead the old owner only saves, stops and offers; the heir runs the takeover's claim, and after 500 ms the old owner runs it too.
Whoever is first wins by revision, and if both die it is an ordinary takeover. An attended transfer uses the same offer to bring its two calls to one server.
