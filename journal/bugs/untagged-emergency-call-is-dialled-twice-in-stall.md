# An emergency service that cannot be asked for its answer is dialled twice

**Open.**

**Found by.** The model that fixed [the usual case](calls-ringing-emergency-call-rings-twice-in-stall.md) left this one. Another, which had written none of it, found that it breaks P12.

**How it shows.** The store takes no writes, and the server of an emergency call's trunk is lost before the answer. The service has sent no response with a tag, has forked, or sends early media to the lost server's anchor. It then gets a second INVITE. The call goes through.

**Cause.** The lost address cannot move without a write, so the service's answer would never arrive. It can be asked for that answer only within an early dialog, and its early media cannot be moved before it.

**Tried.** Nothing yet.

**Test.** `TestAnEmergencyServiceThatHasOnlySaidTryingIsDialledOnce` in internal/sim, under the tag `open`, fails when the trunk's server is lost and passes for the other two. It shows only the case without a tag.
