# A BYE that was sent while a fixed address was missing was billed to a later copy

**Found by** a model that tested the latest fixes and had written none of them.

**How it showed.** A server had two fixed addresses, and one was off its interface for 3.6 s. A holding end hung up as that began, and was billed 7.5 s too long.

**Cause.** [The fix for floating addresses](expired-address-bills-late-bye.md) left fixed ones unwatched. The server reached its other ends, so no call heard of a fault.

**Fix.** The server asks the kernel ten times a second whether each fixed address that it holds is still local, and dates an absence from its last look before it. The rest is as for a floating address, except that it is not put back.

**Test.** `TestAFixedAddressIsKnownToBeMissingUntilTheOperatorPutsItBack`. With the fix, `test/repro/missing-fixed-address-bills-late-bye` bills a call of 6.0 s as 6.0 s.

**Cost.** Ten route lookups a second for each fixed address.
