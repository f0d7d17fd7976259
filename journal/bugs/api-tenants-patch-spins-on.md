# One PATCH kept a core busy long after its request

**Fixed.**

**Who found it.** A model that tested the API and had written none of it.

**How it showed.** A PATCH of a menu with 600,000 keys got no answer, and still took a core after its token was revoked.

**Cause.** The library that merges a patch takes the square of an object's fields, and ran before any check.

**Fix.** An object in a patch has at most 1,000 fields, which is as many as any thing can have.

**Test.** `TestAHugeRequestIsRefusedBeforeItIsDecodedOrMerged`.

**Cost.** None that is known.
