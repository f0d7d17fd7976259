# The work on a change went on after its request had ended

**Fixed.**

**Who found it.** A model that read the code and had written none of it. It was only a lead until a test showed it.

**How it showed.** A change whose request was cancelled at the first of 100 forwards went on to check the other 99. A node makes one change at a time, so others waited.

**Cause.** `Snapshot.With` knew nothing of the request.

**Fix.** It asks before each tenant, row and forward whether anybody still waits. Such a change gets no receipt, so its client may send it again.

**Test.** `TestTheWorkOnAChangeEndsWithItsRequest`, which failed without the fix.
