# After a takeover, traces and HEP showed ends repeating messages that they had sent once

**Found by** a model that read the code behind a lead.

**How it showed.** A message that was replayed to an heir, or kept through an outage, had the time at which its owner took it.

**Cause.** The trace read the clock.

**Fix.** It takes the time of arrival, so a replay has the time of the original.

**Test.** `TestReplayedMessageIsTracedUnderItsArrival`.

**Cost.** None. A collector still gets such a message twice: an heir cannot know what the lost server had exported, and a gap would be worse.
