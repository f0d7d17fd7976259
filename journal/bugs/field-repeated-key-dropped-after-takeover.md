# After a takeover, an end that gives every press one timestamp loses a key without a word, and the wrong phone rings

**Fixed.**

**Who found it.** A model that tested the clients and the earlier fixes to them, and had written none of it.

**How it showed.** such a caller presses 2 for a menu with dial_extensions. Its server is killed, and 6 s later it dials 2301. With --control nothing is killed. The result: extension 301 rings.

**Cause:** a listener's first press is never Fresh (Hear in internal/media/keypad/keypad.go, c412bc87), however long the listener has heard speech before it. Keys.Take (internal/media/keys.go) then drops it as a copy of Keys.Last, and adds no Gap.

**Fix.** A marked first press is new once the listener is 100 ms old, since no copy of a start comes that late. An earlier one falls in the takeover's doubt, and is asked for again.

**Test.** `TestTheFirstPressAfterATakeoverCountsThoughItHasTheLastOnesTimestamp`. [The script](../../test/repro/field-repeated-key-dropped-after-takeover) has the steps.
