# Two phones that were switched off kept a server idle after its next stall

**Fixed.**

**Who found it.** A model that tested fresh fixes, and had written none of them.

**How it showed.** The server rejoined, and stayed on probation with the trouble of a cut.

**Cause.** A regression of [the wait for pings](cut-off-server-is-tried-with-live-calls.md), which began with any two silent phones and outlasted the incarnation.

**Fix.** A wait ends if the server is still steady after 10 s. A cut from all ends begins a new one.

**Test.** `TestAServerThatKeptItsWorkStopsAwaitingPhonesThatWentDark` and `test/repro/fence-two-dark-phones-keep-server-idle`
