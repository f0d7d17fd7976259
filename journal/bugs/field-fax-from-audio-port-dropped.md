# A whole fax is dropped if the carrier sends it from the port of its audio, and listens on a new one

**Open.** Rank 2. No fix has been finished.

**Who found it.** A model that tested what users of other phone systems have reported and had written none of it.

**How it showed:** none of its packets reaches the fax machine, also seconds after its last audio.

**Cause, as read in the code:** internal/media/latch/fax.go, AdmitFax refuses the source from before the SDP changed for good, though only the last of the audio needs to be kept out.

**Test.** [The script](../../test/repro/field-fax-from-audio-port-dropped) has the steps, and is expected to fail.
