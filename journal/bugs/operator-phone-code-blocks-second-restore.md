# A phone's code kept an interrupted restore from being finished

**Fixed.**

**Who found it.** A model that tested the operator's tools and had written none of it.

**How it showed.** After a user had dialled `*78`, the second run was refused, and did not say what differed.

**Cause.** An interrupted restore was known only by provisioning that equalled the backup's.

**Fix.** The comparison passes over what a code can set, and the second run keeps those settings. The cluster also remembers that statuses and PINs are in place, so they are not loaded again. A refusal names the first thing that differs.

**Test.** `TestARestoreThatIsRunAgainKeepsWhatPhonesHaveSet`.

**Cost.** None that is known.
