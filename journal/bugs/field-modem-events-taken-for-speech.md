# A change to G.711 for a fax was answered without any audio codec, if both ends listed modem events

**Fixed.**

**Who found it.** A model that tried what real gateways do.

**How it showed.** A re-INVITE with PCMU and X-NSE, in a call in G.729, got a 200 with X-NSE and telephone-event alone. The call stayed up in silence.

**Cause.** Every payload but DTMF and comfort noise counted as speech, so X-NSE was a codec in common.

**Fix.** `sip/sdp/format.go` says what each payload is: speech, a signal, or a wrapper such as RED. Every comparison of codecs goes through it. A wrapper makes no call either, but unlike a signal it may not be sent to an end that lacks it.

**Rejected.** A list of the codecs that are speech would never be wrong about an event, but would refuse calls in any codec that we have not heard of.

**Test.** `TestOnlySpeechMakesACodecInCommon` and [the script](../../test/repro/field-modem-events-taken-for-speech)
