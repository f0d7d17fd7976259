# In a converted call, one key arrives as two if it is down during a drain, or for over 1.4 s

**Open.** Rank 2. No fix has been finished.

**Who found it.** A model that tested phones and codecs and had written none of it.

**How it showed:** each arrives as two events, with two timestamps and two marker bits, so a menu at the far end takes two digits.

**Cause, as read in the code:** anchor.convertKey (internal/media/relay/convert.go) begins an event at each timestamp that its seat has not seen. The heir's seat has seen none, and an event at 48 kHz goes on under a new timestamp after 65,535 ticks (RFC 4733 §2.5.1.3).

**Test.** [The script](../../test/repro/codec-converted-key-counts-twice) has the steps, and is expected to fail.
