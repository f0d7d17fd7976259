# The front desk is not told of an emergency call through a large panic group

**Fixed.**

**Who found it.** A model that tested the clients and the earlier fixes to them, and had written none of it.

**How it showed.** a panic group has 911 and 65 members with two devices each. A phone dials it. With --control it has 30 members. The result: 911 and all the devices ring, and the desk in emergency_notify gets no MESSAGE.

**Cause:** alarm.located (internal/call/alarm.go) strikes the desk off, and sends nothing once the call has had half of maxLegs.

**Fix.** The limit on a call's legs no longer applies to the messages for desks, of which each device gets one.

**Test.** `TestTheDeskIsToldOfACallToAPanicGroupOfAnySize`. [The script](../../test/repro/stress-large-panic-group-tells-no-desk) has the steps.
