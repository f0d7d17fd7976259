# A ring time ran while the call was being saved

**Fixed.**

**Found by** the simulation, in loan seeds 5697 and 97000293.

**How it showed.** With sites 120 ms apart, a hunt group's last member rang for 0.2 s of its second, and the caller got 480.

**Cause.** The time ran from the step that opened the branch. Its INVITE leaves up to three saves later.

**Fix.** Each save before a branch's first INVITE has left is added to its ring time.

**Test.** `TestSlowSavesTakeNothingFromARingTime`.
