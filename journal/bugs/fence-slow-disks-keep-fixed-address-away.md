# Slow disks kept a fixed address from going home

**Fixed.**

**Who found it.** A model that tested the cluster under faults, with `test/repro/fence-slow-disks-keep-fixed-address-away`.

**How it showed.** Its phones could not register.

**Cause.** Addresses went home only after a quick write.

**Fix.** Those that serve nobody go home after any write.

**Test.** `TestASlowWriteLetsOnlyIdleAddressesGoHome`.

**Cost.** None is known.
