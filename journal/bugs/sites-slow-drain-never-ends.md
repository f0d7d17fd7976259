# With move_time set and a subnet for each site, a site's drain never ends

**Open.** Rank 2. No fix has been finished.

**Who found it.** A model that tested sites and had written none of it.

**How it showed:** the call and the address have left after 5 s, but the command has not returned after 60 s. The stop of the empty server then takes its whole 30 s. In the control the drain takes 5 s, and the stop under 1 s.

**Cause, as read in the code:** Addresses.pass sets Giver in every slow planned move, also to an heir that cannot draw the address (internal/server/holder/addresses.go). Serving.check returns early for such an address and never calls Arrived (internal/server/health/serving.go), so Giver stays for good. Drain.Begin and the command wait for that.

**Test.** [The script](../../test/repro/sites-slow-drain-never-ends) has the steps, and is expected to fail.
