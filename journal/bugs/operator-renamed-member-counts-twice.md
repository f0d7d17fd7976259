# A renamed member counted twice

**Found by.** A model that tested the core, and had written none of it, with `test/repro/operator-renamed-member-counts-twice`.

**How it showed.** A member was restarted under another `name`, which `doctor` passed. It was then listed twice, and the crash of one other member silenced every call.

**Cause.** The disk's seat is matched by ID and endpoint, so the member resumed. The leader added the new name to the list of grantors and kept the old one, which never answers. Leases then needed three of four.

**Fix.** The leader lists no second name for one endpoint. The node exits, and says to write the old name again or to remove that member first. `doctor` fails with the same words.

**Test.** `TestAnEndpointThatIsListedUnderAnotherNameIsARename`, and a case in the tests of `doctor`. On a real cluster, both ways out that the message names gave three voters again.

**Cost.** None.

**What is left.** A cluster that already lists both names still starts, so that it loses no member by an upgrade. `doctor` fails on that node until the old name is removed.
