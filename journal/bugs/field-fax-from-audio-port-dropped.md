# A whole fax is dropped if the carrier sends it from the port of its audio, and listens on a new one

**Fixed.**

**Who found it.** A model that tested what users of other phone systems have reported and had written none of it.

**How it showed.** none of its packets reaches the fax machine, also seconds after its last audio.

**Cause.** internal/media/latch/fax.go, AdmitFax refuses the source from before the SDP changed for good, though only the last of the audio needs to be kept out.

**Fix.** From the audio's former port packets with the form of UDPTL are admitted, but that port gives way to another until it has sent two packets in sequence, so that its keep-alives cannot shut the real fax out.

**Test.** `TestEveryPacketOfALongFaxPassesFromAnyPort`. `TestFaxBehindNATKeepsItsSourceThroughSilence` required the refusal, and now sends audio and keep-alives from that port. [The script](../../test/repro/field-fax-from-audio-port-dropped) has the steps.
