# While the members' disks are slow, a drain silences calls for over a second, though a crash of the same server costs only 0.2 s

**Open.** Rank 2. No fix has been finished.

**Who found it.** A model that tested takeovers and had written none of it.

**How it showed:** the call is silent for 1.2 s. In a run by hand with syncs of 1.5 s and more calls it was 2.1 s.

**Cause, as read in the code:** probably that Addresses.give releases the address, and its standbys' copies, before the write that hands it over (internal/server/holder/addresses.go). The old holder relays for 1 s more, and the heir begins only after that write. An address goes home only after a quick write, but a drain has no such rule.

**Test.** [The script](../../test/repro/fence-drain-gap-with-slow-disks) has the steps, and is expected to fail.
