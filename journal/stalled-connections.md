# Knowing that a BYE waited in its connection

## Problem

The network can stall a TCP connection for seconds, and a BYE that waited in it looks like one that did not. [The first fix](bills-from-evidence.md) sent each silent phone on a connection OPTIONS every 0.7 s.
Each of those went through the call's owner and needed two marks. It left out carriers, phones that ignore OPTIONS, and the first 10 s of a silence or after a takeover, where the bill was too long without a doubt.

## Options

| Option | |
|---|---|
| The TCP timestamp of the BYE's segment | Rejected on paper. A repeated segment gets a new one, and its echo says only what the phone last had from us. |
| The gap in the IP identification, which counts the lost copies on Linux | Rejected on paper. Other stacks and NATs set it differently, and a socket does not show it. |
| A CRLF each second | Rejected on paper. It takes sequence numbers, so each needs a mark. |
| The kernel's keep-alive alone | Rejected on paper. Its answer shows that the way is open again, but not that the phone has sent what it held back. One lost keep-alive would then put a doubt on every BYE of the next 2 s. |
| **The kernel's keep-alive each second, and one OPTIONS when that is overdue** | Chosen. The response follows whatever was held back, and so ends the suspicion exactly. |

The transport follows the calls on a connection by their messages, so an idle phone gets no more keep-alives than before, and no message between servers is new. A BYE that came in a suspicion carries it as the outage that made it late, which calls already knew how to bill.
A connection that has moved in a drain starts without its calls. So a silent end gets one OPTIONS then, which also shows that the connection outlived the move.

## Results

In `test/repro/history-stalled-holder-billed-long`, eight holding phones hang up in a stall of 2 s. The errors were 1.9 to 3.7 s at first, and at most 0.6 s with OPTIONS. They are now from -0.5 to 0.6 s, in one run.
A held call costs one keep-alive, its ACK and one `getsockopt` a second, and so does a talking one. That was not timed.

## A peer that is heard may still be stalled

A stall was first dated from the last segment that came. Its test failed now and then, by 2.2 s: the phone had gone deaf before our delayed ACK left, so it repeated its last message after 0.2, 0.4, 0.8 and 1.7 s, and each copy counted as a sign of health.
A BYE would have waited behind those copies. A stall is now dated from the last new byte or the last answered keep-alive. The kernel's counts of segments and of bytes tell the two apart. The case "a stall in which the phone repeats what we have" failed before.

## What it costs in precision

- A holding phone that forgets its call without a BYE was billed to its last OPTIONS, and so within 0.7 s. It is now billed to its last probe, like one on UDP, and the record has that doubt.
- The kernel's shortest interval is 1 s. A stall that falls between two keep-alives goes unseen. Linux repeats a segment after about 0.2, 0.4, 0.8 and 1.6 s, so a BYE is over 1 s late only if it was sent in the first 0.2 s of a stall of 0.8 to 1 s.
