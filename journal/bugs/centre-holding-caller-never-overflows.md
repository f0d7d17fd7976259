# A caller that presses hold while its position is being announced never overflows

**Fixed.**

**Who found it.** A model that tested the contact centre and had written none of it.

**How it showed.** It still waits after 30 s, and the overflow has not rung.

**Cause.** internal/call/script/script.go move suspends a Play for as long as the hold lasts. internal/call/queue/caller.go wait avoids that only for a hold that began earlier.

**Fix.** A prompt that stands before a deadline, a check or a hang-up is now a `script.Mention`, which a hold ends. That replaced two special cases, which knew only of a hold that had begun earlier.

**Test.** `TestAHoldInAPromptPutsNothingOff`. [The script](../../test/repro/centre-holding-caller-never-overflows) has the steps.

**Cost.** A caller that holds misses that announcement.
