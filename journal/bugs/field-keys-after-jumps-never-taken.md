# A caller whose keys skip sequence numbers can never choose anything in a menu

**Open.** Rank 2. No fix has been finished.

**Who found it.** A model that tested what users of other phone systems have reported and had written none of it.

**How it showed:** "Sorry, please enter that again" each time. That uses no retry, so the caller does not get to `no_input` while it keeps trying.

**Cause, as read in the code:** internal/media/keypad/keypad.go, Listener.Hear takes any jump of over three in a stream for a lost press, however often it recurs.

**Test.** [The script](../../test/repro/field-keys-after-jumps-never-taken) has the steps, and is expected to fail.
