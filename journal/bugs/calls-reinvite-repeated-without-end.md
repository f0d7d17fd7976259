# A re-INVITE that found no end was repeated every second for ever

**Found by** a model that read the code and had written none of it.

**How it showed.** An end whose audio flowed, and whose proxy answered 404, 408, 502 or 504, got 587 INVITEs in ten minutes after a takeover.

**Cause.** These responses were taken for time-outs, which had no count, since each takes 32 s.

**Fix.** The wait doubles to 8 s, and the 31st such response counts as a refusal. The call goes on.

**Test.** `TestAReinviteThatFindsNoEndIsNotRepeatedForEver`.

**Cost.** An end that has audio may get its re-INVITE up to 8 s after its proxy has recovered.
