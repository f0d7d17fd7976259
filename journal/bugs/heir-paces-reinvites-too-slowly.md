# An heir uses too little of a carrier's rate of re-INVITEs

**Open.**

**Who found it.** A model that ran `slow-moves`, whose judge counted 23 missing re-INVITEs to a carrier. No call was lost.

**Cause.** Each server keeps to an equal share of `reinvites_per_s`, but with sites one or two heirs have all the calls. With 150 calls and a rate of 9, an heir's turns still came a second apart 33 s after the loss, and some calls ended before theirs.

**What was tried.** Shares in proportion to the addresses that each server holds. That had no missing re-INVITE in two runs, against 6 and 1 without it. The lab called three of the four void, and it was not checked that the rate holds while addresses move, so it was not adopted.

**Test.**

    test/open/scenario slow-moves
