# A node without privileges gave up an address that its machine had already

**Found by** the script `operator-two-invitations-one-name`, whose control failed after [the fix for addresses that are not served](fence-unannounced-address.md).

**How it showed.** A node in hook mode without `CAP_NET_ADMIN` gave its address up, though the address was local and its calls worked.

**Cause.** An address that is on the machine already is taken for the operator's own. The kernel says so with EEXIST, but checks the privilege first.

**Fix.** After EPERM the node asks the kernel whether the address is local. The script had been changed to avoid hook mode, and is as it was again.

**Test.** `TestANodeWithoutPrivilegesServesOnlyAnAddressThatIsLocalAlready`.
