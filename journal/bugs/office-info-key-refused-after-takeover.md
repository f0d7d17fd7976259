# After any takeover, however short, a menu refuses a good key by INFO if the caller's last key was over 28 s ago

**Fixed.**

**Who found it.** A model that tested the clients and the earlier fixes to them, and had written none of it.

**How it showed.** a caller presses 1 by INFO and listens for 30 s. Its server is killed, and 4.5 s later it presses 1. With --control it listens for 5 s. The result: "Sorry, please enter that again". ca0c8924 takes the key.

**Cause:** new in b24d8d2b. keypad.interrupted (internal/call/script/keypad.go) measures `abandoned` from the last key, not from the start of the fault.

**Fix.** The time is counted from the fault's start. The fix for [entries that an outage cuts](office-info-entry-cut-by-outage-accepted.md) had caused this bug, which no release had.

**Test.** `TestAShortFaultCastsNoDoubtOnInfoHoweverOldTheLastKeyIs`. [The script](../../test/repro/office-info-key-refused-after-takeover) has the steps.
