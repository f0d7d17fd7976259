# A BYE's first arrival that was sent again passed for a later copy, and the bill was short

**Found by** a model that read [the fix for a stalled link](history-stalled-link-bills-late-bye.md), which caused it, and had written none of it.

**How it showed.** In a build patched to start one server's clock 40 ms behind, silent carriers hung up while all nodes were frozen. Five of that server's six calls were billed 5.1 s short.

**Cause.** A server whose clock is behind dates a forwarded message by its age, and each trip takes another time. So the first arrival, sent again, was dated microseconds after itself.
It was taken for a copy that came in a bunch, and the true second copy could no longer date the hang-up.

**Fix.** A server gives one arrival of a BYE one date, however often that is sent (`byeDates` in `server/router/byes.go`).
Taking any copy within 50 ms for the first was rejected. Copies that a frozen machine reads in a bunch are as close, and the next could then prove a late date by chance.

**Test.** `TestOneArrivalOfAByeHasOneDateHoweverOftenItIsSent`. With such a patch, one run billed 1 of 18 calls 5.0 s short before the fix, and one run billed none short after it.

**Cost.** A server keeps the dates of up to 32,768 more BYEs.
