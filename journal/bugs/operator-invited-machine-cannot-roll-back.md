# An invited machine could not be rolled back

**Fixed.**

**Who found it.** A model that tested the operator's tools and had written none of it.

**How it showed.** Its earlier release exited with 2, for the unknown field `wss_port`.

**Cause.** `invite` copied the inviting node's settings after their defaults had been filled in.

**Fix.** An invitation leaves out every setting that has its default, whichever those come to be.

**Test.** `TestAnInvitedMachineGetsNoSettingThatNobodyWrote`.

**Cost.** None that is known.
