# An ordinary JsSIP page loses its call when its hold crosses a takeover

**Open.**

**Who found it.** The tests with real browsers. Their page was then given a handler that avoids it, so that no test showed it any more.

**How it shows.** A page on JsSIP 3.13 sends a hold while the heir's re-INVITE is on its way. The page ends the call, which P1 promises to keep.

**Cause.** JsSIP applies an offer that it has refused with 491.

**Fix.** None was tried in the server. An heir that asked by an UPDATE without SDP would spare most takeovers. A page can add [a handler](../../docs/reference/browsers.md).

**Test.**

    scripts/with-browsers go test -tags open,slow -count 1 ./test/interop -run TestAnOrdinaryPage
