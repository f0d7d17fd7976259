# A challenged re-INVITE went to the back of its carrier's line

**Found by** a model that ran whole clusters under faults, and had written none of the code.

**How it showed.** After the loss of a fixed address, one end was silent for 9 s. Its carrier had `reinvites_per_s`, and had challenged the re-INVITE.

**Cause.** The answer to a challenge takes another turn. By then the ends that still had audio had taken theirs, and it waited behind them all.

**Fix.** A turn says what its end loses by waiting. While a line is over a second long, the server already goes through it every 300 ms to borrow turns. It now first has the last ends without audio change places with the first that can wait.
The turns keep their times, so the carrier's rate holds.

**Options that were not built.** Sending the answer at once would double the rate. Booking two turns for each end would halve it for carriers that never challenge.

**Tests.** `TestEndsWithoutAudioTakeTheTurnsOfThoseThatCanWait` and `TestAChallengedReinviteOfAnEndWithoutAudioStaysUrgent`. No whole cluster has shown the gain.

[Lines](../reinvites-of-a-site.md) have since replaced the changing of places, and `TestEndsWithoutAudioGoFirstInTheWholeCluster` its test.
