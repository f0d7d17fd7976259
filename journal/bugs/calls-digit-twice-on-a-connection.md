# A digit was sent twice on a connection that the network held up

**Found by** a model that tested the fixes and had written none of them.

**How it showed.** After 1.3 s of loss, a carrier on TCP played one digit twice.

**Cause.** Every request was repeated after 1 s, on any transport.

**Fix.** A digit on a connection is repeated only once after a fault of the cluster's, or on a new connection. After 3 s without a response the next request follows it.

**Test.** `TestDigitThatAConnectionHoldsUpIsNotRepeated`. The script is `test/repro/calls-digit-twice-on-a-connection`.

**Cost.** A digit that is lost with a link between two servers, neither of which is replaced, is not sent again.
