# The keypad was lost after ringback without telephone-event

**Found by** a model that tested the server with the kinds of input that other servers' operators report and had written none of it.

**How it showed.** The phone's answer came from a 183 without telephone-event, and nothing added it when a gateway that had it answered.

**Cause.** A session's codecs only ever narrowed.

**Fix.** An end whose session lacks DTMF gets a re-INVITE once both ends have named it. Answers, and the offer to a transfer's target, include it on the same terms.

**Test.** `TestKeypadWorksOnceBothEndsHaveIt`. The script is `test/repro/field-keypad-lost-after-ringback`.

**Cost.** One re-INVITE in such a call.
