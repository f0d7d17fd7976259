# A party that was called by a phone without RFC 4733 has no keys in a menu or mailbox to which it is transferred

**Fixed.**

**Who found it.** A model that tested the office features and had written none of it.

**How it showed.** the carrier is never offered telephone-event, so it cannot send the key, and nobody rings.

**Cause.** internal/call/leg/player.go, Player has only the codecs that the end has named. A callee can name only what it was offered.

**Fix.** When a program takes over an end that has only answered an offer without DTMF, the end is presumed to have it. The usual re-INVITE then offers it once, and the answer settles the matter. Offering it in every first INVITE was rejected: a carrier would then send events to a phone that had wanted tones.

**Test.** `TestACalleeThatWasNeverOfferedKeysIsOfferedThemOnceInAMenu`. [The script](../../test/repro/office-transferee-has-no-keys) has the steps.
