# A call without SDP was cut off when a phone with `srtp: true` answered

**Found by** a model that tested calls and had written none of their code.

**How it showed.** linphone with its default settings answered, and the caller got 488. The same call with SDP worked.

**Cause.** Between ends on UDP the INVITE went on without an offer. linphone accepts SRTP but offers plain RTP, which such a phone may not use.

**Fix.** A callee that is to be offered SRTP always gets an offer, as one on TCP or TLS does.

**Not done.** Accepting the plain offer would have let any caller turn the phone's encryption off.

**Test.** `TestCallWithoutAnOfferOffersSRTPToAPhoneThatOnlyAcceptsIt`, and `test/repro/calls-late-offer-drops-srtp-phone`.

**Cost.** Such a call is limited to G.711, G.722, G.729 and Opus.
