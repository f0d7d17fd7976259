# A server that joins before its interface has all its addresses is taken to reach every subnet, so the other site's calls die with that site

**Open.** Rank 1. No fix has been finished.

**Who found it.** A model that tested sites and had written none of it.

**How it showed:** status says "survived" for the first site. b then holds a's addresses where no router delivers them, and moves no call to its own: every call is silent until the end, 15 s later, with no trouble named. In the control the silence is about 0.2 s.

**Cause, as read in the code:** node.incarnate reads the subnets once for each incarnation (internal/node/incarnation.go), and awaitNetwork waits only for the interface to exist. setup.Segments returns none if an own address is in no subnet just then, and Server.OnSegment takes none for "anywhere" (internal/operation/setup/install.go, internal/cluster/place.go).

**Test.** [The script](../../test/repro/sites-late-address-makes-false-heir) has the steps, and is expected to fail.
