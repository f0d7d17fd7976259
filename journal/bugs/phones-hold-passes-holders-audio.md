# A held end went on hearing the end that held it

**Found by** a model that tested the server with scripted and real phones and had written none of it.

**How it showed.** In a call with only G.722, Opus or G.729, the held end got all of the holder's packets.

**Cause.** Only the music shut the peer out, and an end without PCMU or PCMA was given none.

**Fix.** An end that waits is always ordered to have music. Without G.711 its payload type is `media.Silence`, for which the player makes no packets. That also holds for an end that is still ringing while its peer holds. Holders of the last release obey this order too.

**Test.** `TestHoldCutsTheAudioWhateverTheCodec`. The script is `test/repro/phones-hold-passes-holders-audio`.

**Cost.** None.
