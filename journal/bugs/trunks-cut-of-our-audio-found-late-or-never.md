# A cut of only our audio is found late or never

**Open. Found by** a model that tested trunks and had written none of the code.

**How it shows.** A cut of only our audio to a carrier costs 9 s of silence, and is never found by a server that has not yet had a call with that carrier. The script saw this: the first carrier hears nothing for about 9 s. The second hears nothing of the new call for all 25 s, and gets no re-INVITE, while each of its reports says so and those of its other call show audio.

**Cause.** Relay.confirming in internal/media/relay/silenced.go is each server's own memory of the trunks whose reports mean something. It was read, and the control agrees.

**What was tried.** No fix has been tried yet.

**Test.** `test/repro/trunks-cut-of-our-audio-found-late-or-never`, which is expected to fail.
