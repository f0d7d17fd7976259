# A hook that fails but takes effect leaves a drained address unserved for 21 s

**Fixed.**

**Who found it.** A model that tested the fresh fixes to hooks and had written none of them.

**How it showed.** A server with five phones is drained as the cloud's API goes down. An heir's hook exits 1, but the cloud carries its request out 2 s later. Four of ten emergency calls were not connected in 5 s. With ten phones the holder is fenced as cut off, and the calls pass.

**Cause.** The offer is withdrawn after 1 s, and the heir stops watching for packets. `floating.Reclaim` takes the address to have stayed, even when nothing arrives. The script says ok at 98bdba91, so this is a regression, most likely of [the fix for a cloud that is down](fence-drain-in-cloud-outage-strands-address.md). That fix stays, since its bug struck every such drain and lasted for the whole outage.

**Fix.** An heir whose offer is withdrawn goes on watching, for the longest move and 30 s, and tells the holder of each packet. The holder then hands the address over, unless a later request has succeeded or is under way, since that will move it again.
Having the holder judge by silence would have brought the old bug back for an address with little traffic.

**Test.** `TestAnAddressFollowsItsPacketsToAnHeirWhoseRequestSeemedToFail` and `TestAnAddressThatAFailedRequestHasBroughtIsServedWithoutTheHook`. `test/repro/fence-failed-hook-that-took-effect-strands-address` failed none of 10 calls, and the older bug's script none of 14.
