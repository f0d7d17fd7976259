# A message counted as heard although its listener was in a cut that nobody had noticed

**Fixed.**

**Who found it.** The model that fixed [messages in outages](office-unheard-message-marked-heard.md).

**How it showed.** In [the script](../../test/repro/office-message-heard-in-unnoticed-cut), a phone is off the network for the whole of a new message, which is then listed as heard.

**Cause.** A message counted as heard unless an outage was known by its end. A server learns of its own cut only afterwards, and never of one phone's.

**Fix.** It now takes evidence. The listener's audio must still be coming as the message ends, or else the phone must answer a request within 1 s. No report during the message may show 50 lost packets. Otherwise the message stays new, and its menu follows as usual.

**What remains.** If a phone sends no audio at all, nothing shows a cut of that phone alone which is over by a second after the message's end.

**Test.** `TestAMessageStaysNewIfItsListenerIsInACutThatNobodyHasNoticed`.

**Cost.** A phone that sends nothing while it listens gets an OPTIONS after each new message, and hears the menu a round trip later.
