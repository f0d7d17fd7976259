# An UPDATE after a refused change of codec leaves audio one way

**Found by** a model that tested calls and carriers and had written none of the code.

**How it showed.** A carrier's re-INVITE for PCMA got 488. Its UPDATE with PCMU alone then got 200, and the phone went on with G.729.

**Cause.** The peer's `RefusesChange` is cleared by a re-INVITE (`offers.takeInvite`), but not by an UPDATE that fits a codec in use.

It is open.

**Test.** The script is `test/repro/field-update-after-refusal-leaves-one-way`.
