# A carrier misses its re-INVITE after a slow move

**How it shows.** `slow-moves` failed its one run at full size on an idle machine. After the first loss, two ends on the busiest trunk got no re-INVITE from their heirs. No call was lost.

**Cause.** Not traced, and no fix has been tried. The calls were claimed 3.8 s after the loss.
