# linphone hung up after 32 s on hold in a call without G.711

**Found by** a model that tested real phones and had written none of the code.

**How it showed.** A desk phone that sends no RTCP held a call in G.722. linphone, at the other end, took the call for lost.

**Cause.** The server answers a hold itself, so the held end still expects audio. Music needs G.711, and an end without it got no packet at all.

**Fix.** Its anchor sends an empty RTCP report every 5 s, as RFC 6263 §4.3 recommends. RTP of an unknown payload type was not tried, since the end has agreed to none. An end whose time-out counts only RTP would not be helped; none such was tried.

**Test.** `TestAHeldEndWithoutG711GetsRTCP` and `TestAKeepAliveIsAValidReportEveryFiveSecondsOfAHold`. The script is `test/repro/calls-long-hold-drops-linphone`. With SRTP too, linphone stayed on hold for 65 s. In another run it heard its peer again after a hold in which its server was lost.

**Cost.** In a hold of 5 s or more such an end sees one more SSRC, as one with music does.
