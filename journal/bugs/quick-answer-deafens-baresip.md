# An agent who answered at once left a baresip caller deaf

**How it showed.** A linphone agent answered within milliseconds of a caller's joining the queue. The caller's baresip then dropped every packet as late. `TestAQueuesSettingRecordsItsCallIntoARoom` failed in both of two runs without its wait for music.

**Cause.** baresip 1.0 empties its jitter buffer at a new SSRC only once that has begun to play, which takes about six packets. Before that it compares the new stream's numbers with the old one's.
linphone starts at a low number, and music at a random one below 32,768. Any short first source does the same: a tone, a prompt, early media, or [music before a transfer](calls-transfer-deafens-baresip.md).

**Wrong guess.** We took it for a fault in the rewriting. But [only SRTP is rewritten](../one-stream.md), and this call is plain.

| Option | Verdict |
|---|---|
| Rewrite plain RTP into one stream | Weighed on paper. An heir would need the offsets, or would change the stream at each takeover. |
| Play at least six packets of music | Weighed on paper. It cuts off the agent's first word, and does nothing for early media. |
| **Renumber only until the end has had 16 packets** | Chosen. |

**Fix.** Within those 16 packets, a new source whose numbers are behind goes on from the last number, under the complement of its SSRC. After them it passes as it is, and that change of SSRC empties a buffer that now plays. Digits are never renumbered.

**Test.** `TestAPlainEndsFirstPacketsDoNotStepBackAtANewSource` failed before the fix. The queue's test, without its wait, passed 8 of 8 runs beside busy loops.

**Cost.** Such an end sees one more SSRC, and baresip then discards what it has buffered, as at any change of source.
The count is of packets sent by one holder. So the rule does not help an end that loses most of the 16, or whose holder and source both change within its first six.
