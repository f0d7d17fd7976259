# An offer that is widened to Opus has no keys at Opus's rate, so a phone that has only those gets a call without keys

**Fixed.**

**Who found it.** A model that tested the clients and the earlier fixes to them, and had written none of it.

**How it showed.** a PCMU phone calls one with Opus and telephone-event/48000, and presses a key. With --control the Opus phone is the caller. The result: the second offer has Opus but only telephone-event/8000, and no key passes either way.

**Cause:** PlayerOffer (internal/call/leg/player.go), which Leg.widest (mixing.go) adds, has no telephone-event/48000.

**Fix.** A phone whose offer gains Opus gains keys at 48 kHz with it.

**Test.** `TestAnOfferThatIsWidenedToOpusHasKeysAtItsRate`. [The script](../../test/repro/codec-opus-callee-offered-no-keys) has the steps.
