# A cut between subnets whose sites had no names left their calls silent

**Fixed.**

**Who found it.** A model that read the code, and had written none of it.

**How it showed.** By reading: nobody was replaced, and the tie-breaker carried nothing.

**Cause.** The way round was only for servers in different sites.

**Fix.** From level 3 it is for any two servers between which no address can move.

**Test.** `TestATieBreakerJoinsSubnetsWhoseSitesHaveNoNames`. It was not run on real processes.
