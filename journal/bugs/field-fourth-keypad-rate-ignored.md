# Menus ignore every key of a caller that offers telephone-event at four rates, with 8 kHz last

**Open.** Rank 2. No fix has been finished.

**Who found it.** A model that tested what users of other phone systems have reported and had written none of it.

**How it showed:** nothing happens, and the greeting is repeated. Mailboxes, rooms and queues read keys in the same way.

**Cause, as read in the code:** internal/media/codecs.go, Codecs.Add keeps only the first three numbers, though leg.Playable puts all in the answer.

**Test.** [The script](../../test/repro/field-fourth-keypad-rate-ignored) has the steps, and is expected to fail.
