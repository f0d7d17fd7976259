# A caller whom a room refuses or removes has the cause `completed`, if it hangs up on hearing why

**Fixed.**

**Who found it.** A model that tested the contact centre and had written none of it.

**How it showed.** All four records say `completed`, as for a party that took part and left.

**Cause.** internal/call/room/party.go leave keeps the cause only in the HangUp that follows its Play.

**Fix.** A caller who hangs up while any script is saying its last words gets the cause that the script was about to give.

**Test.** `TestACallerWhoHangsUpOnHearingARefusalHasItsCause`. [The script](../../test/repro/centre-refused-party-recorded-as-completed) has the steps.
