# A party that was called by a phone without RFC 4733 has no keys in a menu or mailbox to which it is transferred

**Open.** Rank 3. No fix has been finished.

**Who found it.** A model that tested the office features and had written none of it.

**How it showed:** the carrier is never offered telephone-event, so it cannot send the key, and nobody rings.

**Cause, as read in the code:** internal/call/leg/player.go, Player has only the codecs that the end has named. A callee can name only what it was offered.

**Test.** [The script](../../test/repro/office-transferee-has-no-keys) has the steps, and is expected to fail.
