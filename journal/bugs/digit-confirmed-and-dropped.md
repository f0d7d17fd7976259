# A digit got 200 and was then dropped

**Found by** a model that read the manual's caveats against the rule that nothing confirmed is lost.

**How it showed.** A digit sent by INFO never reached the other end if that end's connection died with a server, or an outage lasted over 4 s. Its sender had been told 200. So had one whose digit the other end refused or ignored, or that had nobody to go to.

**Cause.** The 200 was given when the digit was saved. [No server can tell](info-digit-lost-in-crash.md) whether the digit in flight arrived, so it cannot always be delivered once.

**Fix.** The sender's transaction is saved with the call, and gets 200 when the other end has given one. It gets 500 as soon as no leg has the digit, or after 16 s, and 487 if its own leg is being cleared.
500 is the refusal that ends no dialog (RFC 5057 §5.1). A digit that has not left by then is withdrawn.

**Test.** `TestDigitIsConfirmedOnlyIfItArrives` and `TestDigitFromAConnectionIsAnsweredThroughEachCrash`.

**Cost.** One more write for each digit, and its 200 comes a round trip to the other end later. An outage of over 32 s that begins in that time leaves the INFO unanswered, on which a phone may hang up.
A stored leg has a new field. A server of the last release that inherits the call in that time passes the digit on, and gives a copy of its INFO 500.
