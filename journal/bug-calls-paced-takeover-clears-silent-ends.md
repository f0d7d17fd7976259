# A paced takeover hangs up silent ends that ignore OPTIONS

**Found by** a model that tested phones and carriers and had written none of the code.

**How it showed.** A carrier with `reinvites_per_s: 1` sent no audio and ignored OPTIONS in its dialogs. From 64 s after a crash, 64 of its 95 calls got BYE, before any re-INVITE.

**Cause.** While the re-INVITE waits for its turn, the second OPTIONS is taken for the probe that decides.

It is open.

**Test.** `test/repro/calls-paced-takeover-clears-silent-ends`.
