# An heir repeats a code that had been stored, and so undoes a later, confirmed change of the night switch

**Open.** Rank 3. No fix has been finished.

**Who found it.** A model that tested the office features and had written none of it.

**How it showed:** one of those switches is on again, and its office stays closed.

**Cause, as read in the code:** internal/call/codes/codes.go, setting has no condition and internal/node/office.go, Set gives Apply no Request, so an heir's question is carried out a second time.

**Test.** [The script](../../test/repro/office-heir-turns-night-switch-again) has the steps, and is expected to fail.
