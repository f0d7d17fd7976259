# An heir used too little of a carrier's rate of re-INVITEs

**Fixed.**

**Who found it.** A model that ran `slow-moves`, whose judge counted 23 missing re-INVITEs to a carrier. No call was lost.

**Cause.** Each server kept to an equal share of `reinvites_per_s`, but with sites one or two heirs have all the calls. With 150 calls and a rate of 9, an heir's turns still came a second apart 33 s after the loss, and some calls ended before theirs.

**Fix.** A server whose re-INVITEs have over a second to wait asks the others for turns every 300 ms. Each books those that it lends in its own share, so a lost or late message only wastes a turn.

**What failed.** Shares in proportion to the addresses held would have slowed servers that inherit calls but no address, and would not have kept the rate while addresses move.

**Test.** `TestASoleHeirUsesItsCarriersWholeRateAndNoMore` and `TestAReinviteAndItsAnswerToAChallengeTakeEarlierTurns`.
A small `slow-moves`, with six servers, 150 calls, one loss and one trunk with a rate of 6, had 4 missing re-INVITEs before and passed afterwards, in one run each. The full scenario was not run again.

**Cost.** A new message between servers, from level 3. A lender that inherits calls just then starts on them up to 1.6 s late. Lent turns go by the clock, so clocks that differ by over 50 ms can briefly exceed the rate.
