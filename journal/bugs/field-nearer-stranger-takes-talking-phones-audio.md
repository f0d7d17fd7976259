# A nearer stranger took a talking phone's audio

**Found by** a model that was asked to break the fixes of audio and trunks, and had written none of the code.

**How it showed.** A host in the /16 of a phone's signalling took the call from a pooled phone or one on a second uplink, for good, and from any phone that was silent after a hold. A phone on a second uplink, whose SDP had its signalling's address, heard nothing. c6a36477 had neither fault.

**Cause.** The first form of [the fix for strangers](field-stranger-hears-end-that-sends-nothing.md) let the nearer of two unnamed sources win at any time. I had argued that whatever is nearer than an address of a pool is in that pool, which says nothing of a second uplink. I had also taken an SDP with the signalling's address to reach the phone, though STUN or a router's SIP helper writes just that.

**Fix.** Nearness is no longer ranked. An address is in the signalling's /22 or it is not, and that counts only for a stream which begins within 3 s of the answer or of the hold's end. Only carriers' sources are ever denied their audio.

**Test.** `TestANearerStrangerDoesNotTakeATalkingPhonesAudio`. The scripts are `test/repro/field-nearer-stranger-takes-talking-phones-audio` and `field-two-uplinks-deaf-behind-helper`.
