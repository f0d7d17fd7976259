# A caller whom a room refuses or removes has the cause `completed`, if it hangs up on hearing why

**Open.** Rank 3. No fix has been finished.

**Who found it.** A model that tested the contact centre and had written none of it.

**How it showed:** All four records say `completed`, as for a party that took part and left.

**Cause, as read in the code:** internal/call/room/party.go leave keeps the cause only in the HangUp that follows its Play.

**Test.** [The script](../../test/repro/centre-refused-party-recorded-as-completed) has the steps, and is expected to fail.
