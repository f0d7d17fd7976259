# A server that had surrendered put its addresses back

**Found by.** The audit, as its finding A68.

**How it showed.** A server that was already fenced named the trouble `address_removed`, though only its own warden had removed the addresses.

**Cause.** The warden shut the kernel's gate when it surrendered the lease, but left the deadline that the server reads. Until that passed, the server took the removal for a network manager's.

**Fix.** The warden clears that deadline first.

**Test.** `TestASurrenderShutsTheServersOwnGateToo`.

**Cost.** None.
