# Four gaps against the RFCs that the manual admitted

**Fixed.**

**Who found it.** The models that wrote the manual listed them.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Our responses dropped parameters after the `>` of a Record-Route. | The parser's type has no room for them. | Such a header is kept as text, and the dialog stores its parameters. | `TestAResponseRepeatsEachRecordRouteWithItsParameters` |
| A re-INVITE without SDP was offered only the codecs in use, so an end that had lost those was silent. A 488 had no Warning. | The offer repeated the last one. | The peer's G.711 and Opus follow those in use, but for browsers and fax. Offering all its codecs [ended recordings](centre-offerless-reinvite-ends-recording.md). A 488 has a Warning. | `TestAReinviteWithoutSDPIsOfferedThePeersCodecsThatCanBeRecorded`, `TestA488SaysWhy` |
| RTCP went to RTP's address, whatever `a=rtcp` said. | Only the port was read. | The address is used if it is of the same kind as RTP's. A private one beside a public one is what a NAT has failed to rewrite. | `TestRTCPGoesToItsOwnAddressUnlessANATHasMissedThat` |
| A transfer with `early-only` took a call that had been answered. | The flag was not read. | It fails with 486 while the transferor is there to hear that. Once it has left, a failure would only cost the caller its transfer. | `TestEarlyOnlyReplacesNoAnsweredCall` |

**Cost.** An end that answers the wider offer with several codecs gets one more re-INVITE, which narrows it to its peer's. Below level 3 the new fields are not stored, so an heir behaves as before.

**What is left.** [The fifth gap](transfer-rebinds-payload-number.md).
