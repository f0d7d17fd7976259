# Calls through a long outage

## Problem

The [audit](audit.md) lost the store's majority for 40 s, longer than a SIP transaction, and found calls billed up to 75 s too much, stale transfers and ends never cleared.
Each earlier fix had added a special case: three stores for BYEs in the holder, and a guess at a BYE's time from how near it came to the outage's end.

The simulation had seen none of it. Its outages lasted at most 2 s, its parties waited for audio before they went on, it had no TCP, and it checked bills only in runs with one fault and no loss.
With those four changed, 79 of the first 2,000 harsh seeds failed, 76 of them by billing too much.

## Cause

Most had one cause: a call took steps while its server could send nothing, or before the server knew that. A BYE that had lain unread through a freeze was dated from the thaw, and the record was
written before the call heard of the outage. The rest came from taking any message for a sign of life. After an outage, a request or a response may be 40 s old.

## Options

| | |
|---|---|
| Write the record only when both ends' fates are known | Rejected on paper. The record must be saved before the BYE is confirmed. |
| Date messages by the kernel's receive time | Not built. It mends a freeze, but not a dead holder or TCP's back-off. |
| Step calls in a suspension, and tell each step about it | What was there. Every part of the call had to allow for it, and each fix found another that did not. |
| **No steps in a suspension; ends are missing until they prove otherwise** | Chosen. |

The server keeps the messages, once each, in the store that it already had for replays. A loop that has not run for 1 s counts as suspended too. Afterwards each call hears of the outage first.
An end then proves that it is there only by audio, or by answering a request made since. That left 5 failures in the same 2,000 seeds.

The price is that doubt favours the customer. A call that ends in an outage is billed to the outage's start, unless a running server took the BYE, and then only that end's own leg is billed to it.
Two tests that held the whole record to such a BYE now hold that leg to it, within the same 100 ms. [Asking the witnesses](billed-length.md) later took most of that price back.

## What more seeds found

| Seed | Fault |
|---|---|
| 1347, 2553, 34384 | An INVITE repeated after 40 s rang a phone that had forgotten it. The BYEs for its two dialogs had one branch, so the second got the first's 481. |
| 2553 | A lookup's 16 places were full of copies of one 200, and the 180 that mattered was dropped. |
| 1749, 9054 | Our BYE or CANCEL was given up after 32 s, and the TCP phone came back later. |
| 2264, 32482 | The caller's device was never looked up, so its new connection was never found. |
| 2785 | An owner resumed, wrote a heartbeat and died before it had saved the outage. Its heir saw none. For 2 s the heartbeat now gives the outage's start. |
| 14148 | A caller that had gone answered 481 thirty times, each taken for "our 200 is late". Its callee waited and was billed 32 s. |
| 10248, 17747 | A BYE came late through TCP's back-off, from an end whose audio had come back or whose holder was running again. |
| 51997 | An anchor's report waited 40 s for a read of the store, and was dated from its delivery. |
| 61882 | A lease flapped as an outage ended, and the call heard of the short outage before the long one. |
| 4163, 76579 | A restarted holder took a late copy of a BYE, and a second fault delayed the heir, so the copy seemed to be from well inside the outage. The holder now says when it is only just back. |

## Wrong turns

- Cancelling every unanswered INVITE at once after an outage, without waiting for a 180, let the CANCEL overtake an INVITE that had just left. Two phones rang for ever in 3,000 seeds.
- Taking an end for missing whenever its fixed address died billed calls 1.5 s too little when the *other* end hung up. Only its own BYE is distrusted now.
- Distrusting a BYE whenever no audio had been reported for 6 s billed 9 s too little on an overloaded last server, which drops reports. It now takes a report that the audio has stopped.
- I made the simulation fail any CSeq lower than one already sent. That found a NOTIFY repeated after a newer re-INVITE, but also a re-INVITE that left late by an address that had been given up, and twice in
  40,000 seeds an OPTIONS that a BYE overtook just after a freeze, which I did not trace. Orders can take two paths between servers, and the network reorders too, so the rule is back to epochs.
