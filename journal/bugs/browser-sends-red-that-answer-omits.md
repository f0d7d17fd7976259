# A browser is not heard by a caller that lists redundant audio (RFC 2198) first

**Fixed.**

**Who found it.** A model that tested browsers and had written none of it.

**How it showed.** red is offered to the browser, which accepts it and sends nothing else. The gateway's answer lacks it, so every packet that the gateway gets has a payload type that was not agreed.

**Cause.** parseStream (internal/sip/sdp/parse.go) drops red from what a browser says, but Codecs.ForWebRTC (webrtc.go there) leaves it in our offers.

**Fix.** Redundant audio is left out of what a browser is offered, by the test that drops it from what a browser says.

**Test.** `TestABrowserIsOfferedNoRedundantAudio`. [The script](../../test/repro/browser-sends-red-that-answer-omits) has the steps.
