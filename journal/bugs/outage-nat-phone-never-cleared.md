# A phone whose NAT had forgotten it was never cleared

**Found by.** A model that tested faults on the real program, and had written none of the code, found it with `test/repro/outage-nat-phone-never-cleared`.

**How it showed.** No keep-alive leaves in an outage, so after 33 s a NAT had forgotten a phone on UDP. The phone missed its BYE, and stayed in the call even after it had registered again.

**Cause.** Only a phone that had lost a connection was sent its BYE for more than 32 s.

**Fix.** After an outage of over 10 s a phone on UDP gets the same 2 minutes, until it has answered something. Its next REGISTER or keep-alive opens the way.

**Test.** `TestAPhoneWhoseNATForgotItInAnOutageIsClearedOnceItCanBeReached`.

**What is left.** A phone that sends nothing at all for those 2 minutes cannot be reached. A digit that is sent to it meanwhile still fails.
