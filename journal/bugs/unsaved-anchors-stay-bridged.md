# Anchors of which no heir knew stayed bridged after a BYE

**Found by** the simulation, in seeds 1020119 and 7118416.

**How it showed.** With fixed addresses, an end that had been sent BYE still got its peer's audio for up to 5 s.

**Cause.** An owner had moved both ends to new anchors at another server, and was lost before it saved them. Its heir muted only the anchors that it knew.

**Fix.** An order says whether the stored call names its anchor. One that it does not name sends nothing once its owner is fenced.

**Test.** `TestAnAnchorOfWhichNoHeirKnowsStopsWithItsOwner` and `TestHolderIsToldWhileNoHeirWouldKnowOfAnAnchor`. Seed 7118416 no longer plays the same story, so it was run at e95ccf3, where it fails without this change and passes with it, though the further orders also shift its timing.

**Cost.** One more order for each such anchor. After this double fault the call is silent until the heir's re-INVITE, where the forgotten anchors used to carry it.

Saving each new anchor before it is offered was tried first. It put two writes for each call ahead of the re-INVITEs of every takeover with fixed addresses.
