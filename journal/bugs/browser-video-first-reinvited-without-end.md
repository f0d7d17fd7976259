# A browser with inactive video got re-INVITEs without end

**Fixed.**

**Who found it.** A model that tested clients and connectors and had written none of the code.

**How it showed.** Chromium with `max-bundle` reached an agent that had Opus under the number 96. It got 634 re-INVITEs in 10 s, and heard nothing.

**Cause.** An offer keeps clear of a number that the browser has bound, and counts on the next offer to take it. Since [the video stays in the session](browser-video-first-refuses-answer.md), its number is never freed.

**Fix.** The browser is never asked for that number, so the other end follows it.

**Test.** `TestABrowserIsNotAskedForEverForTheNumberOfItsVideo`, and the script of this name.
