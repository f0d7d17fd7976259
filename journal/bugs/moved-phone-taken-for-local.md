# After three faults with fixed addresses, a phone was left on an anchor that was gone

**Found by** a model that ran unseen seeds of the simulation, in seed 24170861.

**How it showed.** A saved call stayed silent.

**Cause.** An heir moved the phone off its lost address, and was lost before it saved that. The first server came back, later inherited the call, and took the phone for local, since the stored anchor was its own.

**Fix.** No phone on a fixed address is local if an owner since the last save has saved nothing.

**Test.** `TestPhoneOnAFixedAddressIsNotLocalAfterAnOwnerThatSavedNothing`.

**Cost.** One re-INVITE for such a phone that had not been moved.
