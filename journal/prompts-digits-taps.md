# Prompts, digits and taps in an anchor

## The problem

An heir has only the last saved `media.Spec`. From that it must go on with a prompt, count no digit twice, own to those that it may have missed, and go on with a recording. An ordinary call must pay nothing.
Except where figures are given, the options were weighed on paper.

## When a prompt ends

| Option | Verdict |
|---|---|
| The call computes the length | It would need each file's length, and would be wrong whenever a sound is slow to load or left out. |
| **The anchor reports the end, until a Spec shows that the call knows** | Chosen. An heir that is past the end reports it at once. |

Playing every prompt from its time would cut the first syllable by the delay of the order. So only an anchor that opens with a prompt over 0.5 s old skips.

## Which digit is new

| Option | Verdict |
|---|---|
| One count for the call | An heir would number its first digit like one that the last holder's late report still carries. |
| The RTP timestamp alone | It tells a press that spans a takeover, but not that a report was lost. |
| **A count for each holder's time of listening, and the last press's timestamp** | Chosen. |

Listeners have random names and no order. A report names the listener that its Spec had, and the call changes to a new one only if that is its present one. A late report of the old holder therefore cannot change it back.
Specs go out before their save, so an acknowledgement may be undone by the owner's death. The anchor keeps its last 64 presses whatever is acknowledged.

A possible loss is a mark in the sequence of digits, and not a flag, so that the call knows which entry it spoils. The first idea marked only takeovers. But a holder that freezes briefly drops old packets too, as does the network, so three missing sequence numbers are a mark as well.
A drain loses no packet, and is marked all the same: the last holder's final digits may be reported after the heir's first.

`TestDigitsAreRightOrMarked` plays 3,000 seeded calls with loss, bursts, copies, swaps, late reports, and dying holders and owners.

## Recording

Placing packets by arrival would turn jitter into clicks, and placing them by timestamp alone would let an end make a file of any length. The first packet of a stream is placed by arrival and the rest by timestamp, within 1 s of their arrival.

Chunks of a whole second would break the promise of losing at most 1 s, since 60 ms wait for late packets, the recorder runs every 100 ms, and the write takes time. They have 0.7 to 0.8 s.
A chunk's name has its holder beside the call's epoch, because an address can move while the call's owner stays.

## Opus

pion/opus takes 109 µs to encode a frame and 28 µs to decode one, which is too much for the thread that sends all music. Each playback has a goroutine that works 1 s ahead.
Caching encoded greetings was left out. It would help only callers without G.711, and a message is played once or twice.

## The cost to an ordinary call

A packet meets two more tests of a nil pointer. `bench/relay -calls 300 -cores 1 -relays ring -length 5s` ran three times on each side of the change, alternately, on two cores of a busy machine. The difference is within the noise.

| µs for each packet | Before | After |
|---|---|---|
| RTP | 8.9, 7.5, 8.6 | 7.6, 6.8, 6.6 |
| SRTP | 7.4, 9.3, 8.5 | 8.8, 7.4, 9.1 |

## In the lab

`scenarios/harborline-menus.yaml` ran twice at a quarter of its size (6 servers, 12,000 phones, 2,000 calls) on 12 cores of a busy machine. It has not run at full size.

| | Seed 1 | Seed 2, after the changes below |
|---|---|---|
| Entries in menus; asked for again; wrong | 4,030; 133; 0 | 4,057; 85; 0 |
| Messages; hit by a fault; most that one lacks; lost | 139; 69; 780 ms; 0 | 142; 85; 780 ms; 0 |
| Median silence at the loss: menu, mailbox, other calls | 61, 85, 66 ms | 56, 48, 61 ms |
| The same at the freeze | 40, 82, 41 ms | 36, 37, 41 ms |
| Ringing calls lost | 46, before they rang on | 0 |
| Verdict | Failed for those | Failed for one missing re-INVITE in an outbound call. The lab was also 102 ms late, which makes a run void. |

The first run showed that only anchors with a peer, music or a prompt were copied to standbys, so a caller who was being recorded waited for the heir.

Standbys also broke two assumptions about digits, both found by reading. An anchor may open from an order that was never saved, so it now marks a gap whatever that order says.
And a listener might get its call back from another, and would then have repeated the presses that it keeps. It drops them when a Spec names any listener but itself and its predecessor.
