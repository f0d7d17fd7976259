# A new message that falls into an outage is marked as heard, and its lamp goes out, though its owner heard none of it

**Fixed.**

**Who found it.** A model that tested the office features and had written none of it.

**How it showed.** In [the script](../../test/repro/office-unheard-message-marked-heard), none of the message is played, before or after the outage. It is listed as heard, and the lamp is told "Messages-Waiting: no".

**Cause.** Only an announcement started again after an outage. A message is played by a verb that takes keys, and the end of that passed for heard.

**Fix.** A message or a greeting starts again too, after an outage of 2 s or of half its length. The loss of the caller's anchor, and a time in which that reached no phone, now count as outages for every such prompt.

**Test.** `TestAMessageThatFallsIntoAnOutageIsPlayedAgain`.

**Cost.** The owner hears a long message again from its start.

**What was left.** A message that ended before its server noticed a cut still counted as heard. That is [fixed](office-message-heard-in-unnoticed-cut.md) too.
