# A BYE behind a late answer was billed until it got through

**Found by** [the audit of two sites](../audit-of-sites-and-services.md), in one call of 1,972.

**How it showed.** Four of five members were killed for 8.6 s. The heir adopted a browser's connection, but the browser's TCP went on backing off for 6 s more. Meanwhile the browser answered the heir's OPTIONS and re-INVITE, and hung up.
All three messages came together, and the call was billed 4.4 s too long, with no doubt. In the script, six phones were billed 8.8 to 11 s too long.

**Cause.** An answer shows that the end was there when it was asked, and puts it back in touch. The BYE of an end that is in touch is dated by its arrival. Nothing looked at how late the answer was.
The transport did not call the connection held up, since the peer still acknowledged what it was sent.

**Fix.** The first response to a request may come on a connection over 1 s after that request could leave. The connection has then held it back, and a BYE within 0.3 s of it counts as one from a stalled connection.
The end is billed to its last packet or that request, and the doubt reaches to the BYE's arrival.

**Test.** `TestByeJustBehindALateAnswerIsNotDatedByItsArrival`. The script is `test/repro/history-bye-behind-late-answer-billed`, whose bills are now 0.2 s too long.

**Wrong guesses.** Three earlier scripts did not show it. In the first the phones muted in the stall, which is a known error of its own. The others stalled a connection without a takeover, and their bills were right.

**Cost.** A silent end on a connection that takes over 1 s to give any response, and hangs up within 0.3 s of that, is billed short by that wait. Its record has the doubt.
