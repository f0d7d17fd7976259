# A phone that diverted a ringing call to a parking slot ended the call

**Fixed.**

**Who found it.** A model that tested the office features and had written none of it.

**How it showed.** A parked customer who rang back was hung up on, and a transferred colleague's call panicked.

**Cause.** A 302 was routed as if the caller had dialled its target, so a slot began a retrieval in place of the caller's own program.

**Fix.** Outside a transfer, a callee's 302 to a target that acts for its dialler fails like any unknown number. Those targets are a slot, the parking and supervision. The caller stays in its slot or menu.

**Test.** `TestAParkedCallKeepsItsSlotIfItsRingBackIsDivertedToTheParking`.

**Cost.** None.
