# A transfer with a change of codec left baresip deaf

**Found by** a model that tested clients and connectors and had written none of them.

**How it showed.** After 9 of 16 blind transfers, baresip heard nothing. It logged a new SSRC, and dropped every later packet as late.

**Cause.** A target that had answered got music while the transferee changed its codec, which is a few packets. baresip seems to empty its jitter buffer at a new SSRC only once that has begun to play.

**Fix.** A target gets no music before its transfer is made.

**Test.** `TestTransferTargetHearsNoMusicWhileCodecsAreMatched`, and `test/repro/calls-transfer-deafens-baresip`, in which all 8 transfers are now heard.

**Cost.** The target hears silence for that round trip.
