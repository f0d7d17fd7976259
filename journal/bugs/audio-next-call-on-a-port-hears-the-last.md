# A phone's next call heard its last one

**Found by** a model that tested the system's limits and had written none of the code.

**How it showed.** A phone on TCP lost its fixed address, gave the call up and called again from the same RTP port. For 130 s the old call's audio reached the new one, and a phone that follows its source talked into the old.

**Cause.** A phone without a connection is waited for two minutes, and its anchor sent to it all that time.

**Fix.** A call marks a phone that has no connection, or leaves a probe unanswered, as `Absent`. Its anchor then sends only while it has heard that phone, by RTP or RTCP, in the last 10 s. The anchor decides, and not the call, so the first packet after an outage brings the audio back with no round trip. Muting from the call was the first idea, and would have added a report, a step and an order to every recovery.
Carriers are left out. One that waits for its turn of a re-INVITE can still hear us, and a gateway rests its ports.

**Cost.** A phone that cannot be signalled and sends nothing at all for 10 s stops hearing until either changes. A call that begins on the same port within those 10 s still hears the rest of them. The field needs level 5.

**Test.** `TestAnAbsentEndIsSentAudioOnlyWhileItIsHeard` and `TestOnlyAPhoneThatCannotBeReachedIsAbsent`. The script is `test/repro/audio-next-call-on-a-port-hears-the-last`.
