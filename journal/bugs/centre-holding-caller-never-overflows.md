# A caller that presses hold while its position is being announced never overflows

**Open.** Rank 3. No fix has been finished.

**Who found it.** A model that tested the contact centre and had written none of it.

**How it showed:** It still waits after 30 s, and the overflow has not rung.

**Cause, as read in the code:** internal/call/script/script.go move suspends a Play for as long as the hold lasts. internal/call/queue/caller.go wait avoids that only for a hold that began earlier.

**Test.** [The script](../../test/repro/centre-holding-caller-never-overflows) has the steps, and is expected to fail.
