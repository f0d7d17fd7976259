# baresip was no longer heard once it had refused a codec

**Found by** a model that tested clients and connectors and had written none of them.

**How it showed.** A transfer, or a re-INVITE of its peer, failed with 488 because baresip lacked the codec. It then sent its speech under the payload type of the keypad.

**Cause.** baresip answers such an offer with 200 and the keypad alone. An end with no usable answer was taken to go on as before, but its session had lost the old codec.

**Fix.** It is offered its old codecs again, under a new version.

**Test.** `TestEndThatAcceptsOnlyTheKeypadIsOfferedItsCodecAgain`, and `test/repro/calls-refused-codec-mutes-baresip`. `calls-agreed-codec-leaves-baresip-mute` shows the same in calls that go on with another codec.

**Cost.** One more re-INVITE to such an end.
