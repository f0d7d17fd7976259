# A pickup during a takeover gets 404 for a call that rings on, and `*8` takes the wrong call

**Fixed.**

**Who found it.** A model that tested the office features and had written none of it.

**How it showed.** ** gets 404 although the phone rings on, and *8 is connected to the later caller.

**Cause.** internal/sip/lamps/searches.go, start gives a silent server 300 ms, skips a fenced one, and then reports the best of the rest as the whole answer. It asks again only for a call that was handed over (Left), from when a takeover ended every ringing call.

**Fix.** A search is repeated while a server has not answered, or a fenced server's calls are still being claimed, for up to 5 s. A supervisor's search goes the same way.

**Test.** `TestSearchWaitsForTheCallsOfAFencedServerButNotForEver`. [The script](../../test/repro/office-pickup-refused-in-takeover) has the steps.

**Cost.** A pickup waits for a takeover that is under way, whichever server has its call.
