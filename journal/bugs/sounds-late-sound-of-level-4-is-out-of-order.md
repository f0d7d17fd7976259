# Before an upgrade is finished, a message's late start is put after its end

**Fixed.** No release had it in this form.

**Who found it.** A model that tested the fixes to sound and had written none of them.

**How it showed.** In [the script](../../test/repro/sounds-late-sound-of-level-4-is-out-of-order), the message had the call's 23 to 29 s, and then its 2 to 15 s.

**Cause.** Below level 5 a file does not say where it ends, and a missing start leaves no silence to fill.

**Fix.** Late chunks that begin within 2 s of the tap go in front.

**Test.** `TestLateSoundIsMergedIntoAMessageBeforeAnUpgradeIsFinished`.
