# Speech after a mute is recorded too early if its first packets come together

**Fixed.** No release had it in this form.

**Who found it.** A model that tested the fixes to sound and had written none of them.

**How it showed.** In [the script](../../test/repro/sounds-recording-misplaces-speech-after-mute), a phone's clock stood still for a mute of 5 s, and its next 2 s of speech were recorded 5 s too early.

**Cause.** One bunch of 200 ms passed for [a backlog](sounds-recording-lacks-late-speech-that-was-heard.md) that was catching up.

**Fix.** A backlog must still gain half a second after it began, unless it has caught up by then.

**Test.** `TestSpeechAfterAPauseOfItsSendersClockKeepsUpWithTheOtherParty`.
