# One key counts twice if an update of it follows its first end packet, under a higher sequence number

**Fixed.**

**Who found it.** A model that tested the clients and the earlier fixes to them, and had written none of it.

**How it showed.** a caller presses 1 once. Its last update and first end packet change places before a relay that numbers packets as they come. The update has no marker. With --control they keep their order. The result: the caller passes through two menus. On ca0c8924 it passes through one.

**Cause:** new in b24d8d2b. event.includes (internal/media/keypad/keypad.go) takes any later packet without the end bit for a new press once r.ended, even one with no marker and a duration from the middle of the press. Press.Fresh then overrides Continues.

**Fix.** A packet without the marker begins another press under the same timestamp only if it comes after all three end packets, and has at most half the duration. The fix for [repeated keys](field-repeated-key-dropped.md) had caused this bug, which no release had.

**Test.** `TestAnUpdateThatChangesPlacesWithAnEndPacketIsNoPress`. [The script](../../test/repro/field-update-after-end-counts-key-twice) has the steps.
