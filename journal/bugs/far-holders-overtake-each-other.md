# In a far move, one holder delivered packets that the other had overtaken

**Who found it.** The lab, in `sites-quarter`.

**How it showed.** A few ends got audio that was 0.2 to 0.3 s old, within a second of a planned move between sites, and just after one of the holders had stalled.

**Cause.** Both holders deliver a stream during such a move, and each judged lateness only by its own earlier packets. One that had not had the stream could not tell. Lateness that lasted 40 ms passed for a longer way.

**Fix.** Each request for a permit, and each permit, carries its sender's newest packet. A holder drops what is five or more packets behind that. Older servers ignore the ten added bytes.

**What is left.** It is rarer, and not gone: one run of six still had three stale packets, which were not traced. A holder whose link is read late has not heard of the other's newest. That stays with [the large sites' open bug](large-sites-break-limits.md).

**Test.** `TestAHolderDeliversNothingThatTheOtherSaysItHasOvertaken` in `internal/media/relay`.
