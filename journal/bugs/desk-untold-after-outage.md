# The front desk was not told of an emergency call after a long outage

**Found by** a model that cut the power under the simulation's office stories.

**How it showed.** Every node lost its power just after an emergency call began. The webhook got its alert afterwards, but the desk got no message.

**Cause.** The desks' 32 s ran out in the outage.

**Fix.** They have that time anew after a takeover or an outage, up to 10 minutes after the call began.

**Test.** `TestDeskIsToldOfAnEmergencyCallAfterALongOutage`.

**Cost.** None.
