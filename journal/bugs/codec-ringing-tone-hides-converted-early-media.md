# In a converted call the cluster's ringing tone cuts up the early media, so a caller in an emergency service's queue loses much or all of it

**Fixed.**

**Who found it.** A model that tested the clients and the earlier fixes to them, and had written none of it.

**How it showed.** a PCMU phone dials 112, whose host has only PCMA. That sends 180, then 183 with SDP, and speaks. Another dials a panic group, whose guard sends 180 and whose PCMA host sends only 183. With --control the callers have PCMA too. The result: each caller gets 0 to 70% of the service's frames, and the tone or its silence in place of the rest.

**Cause:** anchor.compose (internal/media/relay/music.go) gives ringing.sounds only a.order.at, which a mixer's frames do not set. So the tone never gives way, and competes with the mixer for each frame. Leg.sound (internal/call/leg/sounds.go) orders it for any G.711 caller.

**Fix.** A mixer's frame with anybody's audio counts as early media, and while the tone sounds the mixer's silence is left out.

**Test.** `TestToneGivesWayToEarlyMediaThatAMixerConverts`. [The script](../../test/repro/codec-ringing-tone-hides-converted-early-media) has the steps.
