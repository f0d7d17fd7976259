# An end that had refused one change of codec was not asked for the next

**Found by** a model that tested the latest fixes and had written none of them.

**How it showed.** A carrier was refused PCMA, and then narrowed its codecs to PCMU by UPDATE. The phone went on sending G.729.

**Cause.** The phone's refusal was remembered until the carrier's next re-INVITE, whatever else changed.

**Fix.** It is forgotten once the offer that it concerned has had its 488, and whenever the other end's codecs change.

**Test.** `TestAnEndThatRefusedOneChangeIsAskedForTheNext`. The script is `test/repro/field-update-after-refusal-leaves-one-way`.

**Cost.** None.
