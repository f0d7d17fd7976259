# What was stored stayed sealed under a retired secret

A model that listed the manual's promises found this in its caveats (s2 in the list of known bugs).

## How it showed

After a change of the secret, the first one still opened the provisioning and every new call's SRTP keys on a member's disk.

## Cause

Both were sealed under the founding secret for good, so that nodes at different steps could read each other.

## Fix

A node seals under the secret in use, which every node accepts by then, and opens with any that it has known. The file keeps those as `former`. Once the old secret is retired, a starting node writes every chunk of the provisioning anew, and the manifest says that this is done. A cluster whose secret only an earlier build has changed stays as it was until its next change.

## Tests

`TestARetiredSecretOpensNothingThatIsStored` and `TestACallsKeysFollowAChangeOfTheSecret`.

## Cost

Step 2 is refused while a node runs c33e5c9, and that build refuses the secret's file afterwards, so a change of the secret ends the way back to it. Old values stay in a member's logs and free pages until they are overwritten.
