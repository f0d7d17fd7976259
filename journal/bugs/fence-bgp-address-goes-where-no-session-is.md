# With BGP, a server that has said that it has no session over IPv6 is still given IPv6 addresses, and each time their calls fall silent

**Open.** Rank 2. No fix has been finished.

**Who found it.** A model that tested takeovers and had written none of it.

**How it showed:** the address rightly leaves a, but goes back 22 s later with the session still down, for 0.7 to 1.2 s of silence. The drain gives it to the server without a session, for 0.7 s. In a run by hand with five such servers among seven, a crash cost 3.5 s, as several were tried in turn.

**Cause, as read in the code:** Server.Unrouted is read only by Serving.strandedFamily. Server.Draws (internal/cluster/place.go), Plan.able, Plan.Home and Plan.Standbys (internal/server/plan) ignore it, and floating.Unfit asks only whether any session is up. So status probably says "survived" wrongly too.

**Test.** [The script](../../test/repro/fence-bgp-address-goes-where-no-session-is) has the steps, and is expected to fail.
