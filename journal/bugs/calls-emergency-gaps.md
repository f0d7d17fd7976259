# Some emergency calls were refused or incomplete

**Found by** a model that tested routing and call features and had written none of the code.

**How it showed.** Some emergency calls are refused, stop at the first trunk, lack their location, or leave from the wrong address.

**Cause.** (a) routing/emergency.go `habit`; (b) leg/outgoing.go accepted calls Failed without failOver, which only dial.go refused sets for an emergency; (c) call/location.go provisionedLocation reads only Party.Extension; (d) trunk/manager.go AllFlows uses `source`.

**Fix.** Every failure of an emergency leg goes on to the next host. The prefixes of habit are taken in either order. A feature server's call has the location of the extension that it calls for, and the call always leaves from the trunk's own address.

**Test.** `TestEmergencyCallGoesOnFromAHostThatDoesNotTakeIt` and `TestFeatureServersEmergencyCallHasTheExtensionsLocation`. The script is `test/repro/calls-emergency-gaps`.
