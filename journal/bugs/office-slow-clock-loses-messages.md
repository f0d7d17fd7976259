# A server whose wall clock is behind drops about that much of the start of every message, and still says that it was saved

**Open.** Rank 1. No fix has been finished.

**Who found it.** A model that tested the office features and had written none of it.

**How it showed:** the first hears "Your message has been saved", and its first 5 s are missing. The second message does not exist.

**Cause, as read in the code:** internal/call/script/record.go sets Tap.From and Tap.Until by the cluster's time (clock.Now). internal/media/tape/backlog.go, zeroOf and recording.go, turn compare them with the machine's time.Now(). The audio then has offsets below 0, which reel.write drops. internal/media/relay/answering.go, followPrompt mixes the two clocks as well, and recorded calls probably suffer in the same way.

**Test.** [The script](../../test/repro/office-slow-clock-loses-messages) has the steps, and is expected to fail.
