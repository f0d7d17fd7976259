# A supervisor whose phone has `record: never` is recorded when it joins an incoming call

**Fixed.**

**Who found it.** A model that tested the contact centre and had written none of it.

**How it showed.** Its speech is in the file.

**Cause.** internal/call/seats.go seat marks only a room's parties as media.Unrecorded, and the customer's anchor records the mix that it hears.

**Fix.** A supervisor's call judges its own phone's setting, and marks its speech as a room's party does.

**Test.** `TestASupervisorThatIsNeverRecordedIsMarkedWhenItJoins`. [The script](../../test/repro/centre-excluded-supervisor-is-recorded) has the steps.

**Cost.** While that supervisor is in the mix, an incoming call's recording lacks the agent's voice too, and lists it as `lost`.
