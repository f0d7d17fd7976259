# Telling an end only once its audio is cut

## Problem

One run of [random faults](random-faults.md) had a phone hear 26 packets of the party that it held, while its call's owner lost 20% of its packets to the cluster. The log had only a count.
An owner sends the order to the anchor's holder and the 200 to the holder of the end's signalling address, and waited for neither. Those can be two connections, and an order is lost if its connection breaks.

## Finding it

The simulation had never asked whether audio reaches an end that should have none. With that question it failed in 7 of 10,000 seeds and 1 of 2,000 harsh ones.
Real processes were harder. The lab now says when in a hold it heard something. All these runs are of 816a05c, with holds 40 or 150 times as often as in the scenario:

| Run | Leaks |
|---|---|
| 16 losses of 20% for 2 s, each followed by a machine loss | none |
| 55 random faults of seed 11 | none |
| 9 losses of 20% for 9 s, 400 calls | 2 packets, between 1 and 2 s of a hold |

The last run had none after the change. One event against none proves little, and I cannot show that the 26 packets had this cause: the owner was also lost half a second before that hold ended,
so I suspected a stale list of calls at the heir too. The first run aimed at that and found nothing, and nor do the seeds, whose holds now last up to 8 s.

## Options

| | |
|---|---|
| Send the message by way of the anchor's holder | No round trip, but a dead holder loses the message, and one dialog's requests would take two ways and swap. |
| The whole step waits for every holder, as for the store | A slow holder of one end would delay the other's BYE, for which a carrier bills. |
| An answer to `Remove` | An older holder gives none, so every hang-up of a rolling upgrade would wait out the limit. |
| **One end's messages wait for its own anchor's mute** | Chosen. A leg that is being cleared keeps its anchor, muted, so each cut is an `Install`, which every release answers. |

My first version made the BYE wait 1.5 s for a slow holder although the other anchor had long been cut, and the bill was that much short. Either holder's word is now enough.
At first the wait ended after 4 s, on the argument that an owner which cannot reach a live holder must choose between the leak and an end that gives its call up. That was a false choice: the end
waits 32 s, and a holder that answers nobody is replaced long before. The limit is gone, and only a BYE still goes after 32 s, when its leg is given up.

## The same kind, found on the way

| Found by | Fault | Change |
|---|---|---|
| Reading | An heir knew nothing of a cleared leg's anchor. If the owner died between saving the end and the removal, the audio stayed bridged for a minute. | The muted anchors are part of the call. |
| Reading | Each repeat of an order had a new ticket, so a holder more than 300 ms away never confirmed one. | The ticket stays. |
| Seed 38182 | A drain had moved both ends, and the heir dropped their new anchors from the call but left them bridged. | It keeps them. An anchor that no heir knows is removed at its next report, in 5 s. |
| Seed 151497 | The anchor that an end had just left was removed without an answer. | It is muted first. |
| Seed 1597 | An address's old and new holder each gave the call the same port, and it was silent for good. | The second is refused. |
