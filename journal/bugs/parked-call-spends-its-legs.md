# A parked call could not be taken out after many ring-backs

**Fixed.**

**Who found it.** A model that read the code and had written none of it. It was only a lead until a test showed it.

**How it showed.** With 50 devices at the parker's extension, nobody could have the call after five ring-backs.

**Cause.** They used up the legs that a call may have, and the phone that takes it needs one.

**Fix.** A parked call stops ringing back when it has few legs left, as a queue stops offering.

**Test.** `TestRingingBackLeavesAParkedCallItsLastLegs`
