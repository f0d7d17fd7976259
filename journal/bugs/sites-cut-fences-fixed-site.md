# With fixed addresses, a cut between two sites fences a whole healthy site, and even the calls within it are lost

**Open.** Rank 1. No fix has been finished.

**Who found it.** A model that tested sites and had written none of it.

**How it showed:** both servers of one site are fenced. Their call is silent until the end, 20 s later, and their registered phone does not ring. They rejoin as parted, and do not get their own addresses back, though no other server can use those. In the control nobody is fenced and nothing is heard of the cut.

**Cause, as read in the code:** group.strands, withoutCutSubnets and View.Transits know that an address cannot move only from Server.Segments, which are empty in every mode but arp, and none looks at Address.Fixed (internal/server/health/split.go, internal/cluster/place.go).

**Test.** [The script](../../test/repro/sites-cut-fences-fixed-site) has the steps, and is expected to fail.
