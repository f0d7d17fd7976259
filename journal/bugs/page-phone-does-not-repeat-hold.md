# The page's phone gave a hold up at a passing refusal

**Fixed.**

**Who found it.** A model that read the phone's code, after its test had [once heard no music](../steady-ci.md#a-hold-in-the-pages-phone).

**How it showed.** A hold or resume that got 491 or 500 was not tried again, and the page told its user to. That fits the one failure, which left no trace of its messages, so it is not proved to be its cause.

**Cause.** The phone lacked the retries of RFC 3261 §14.

**Fix.** It tries up to four times, after the waits given there.

**Test.** `TestTheWebPagesPhonesTalkThroughATakeover` now has its hold refused with 491 and then with 500.

**Cost.** None.
