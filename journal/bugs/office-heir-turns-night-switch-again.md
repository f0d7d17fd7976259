# An heir repeats a code that had been stored, and so undoes a later, confirmed change of the night switch

**Fixed.**

**Who found it.** A model that tested the office features and had written none of it.

**How it showed.** one of those switches is on again, and its office stays closed.

**Cause.** internal/call/codes/codes.go, setting has no condition and internal/node/office.go, Set gives Apply no Request, so an heir's question is carried out a second time.

**Fix.** A code's change carries the call's id and the step's number as its request, and so leaves the receipt by which the API's changes are carried out once. That covers forwarding and do-not-disturb too.

**Test.** `TestAnHeirsCopyOfACodeIsTheSameRequest`. [The script](../../test/repro/office-heir-turns-night-switch-again) has the steps.

**Cost.** Each code stores a receipt, even if it changes nothing.
