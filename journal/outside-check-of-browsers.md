# An outside check of browsers

Somebody who wrote none of it read the DTLS server, and drove the real program with JsSIP 3.13 in Chromium against scripted phones and carriers.
Each end said a tone of its own, and the check was which tone the other heard.

## What was found

| Find | Cause | Fix |
|---|---|---|
| A browser could not answer a caller that offers `2 G726-32/8000` or `18 G729a/8000`. | The caller's codecs were passed on as they were. Chromium refuses a whole description for an unusual name on a number up to 18, for any number from 64 to 95, or for a name without a rate. | `Codecs.ForWebRTC`. An end with DTMF on 64 to 95 gets no keys from a browser. |
| After a transfer from a softphone with `101 telephone-event/48000` to a carrier with `101 telephone-event/8000`, the browser's next hold ended the call. | An offer that rebinds a number of Chromium's last description breaks its session for good. An answer may do so, and so may the offer after the next. | `Codecs.ClearOf` offers a free number first, and the mismatch that remains brings a second re-INVITE. Renumbering in the relay would have added work to every packet. |
| A hold or resume during a takeover ended the call. | The browser's re-INVITE waits in TCP, and arrives just after the heir's has left. JsSIP answers 491, applies the offer all the same, and fails at the answer to its own. | The heir waits 1 s. With constant holds and a freeze every 10 s or so, 6 of 60 calls were lost before. None of 72 was afterwards, in three freezes and a kill, nor any in another run of six freezes. |
| A certificate that the SDP had not named was counted as a completed handshake, and nothing was logged. No audio passed. | It was checked only when the keys were reported. | It is counted and logged as a failure. |
| Until the keys were saved, each datagram of 25 bytes from a checked address drew the whole greeting. This was shown only in a unit test. | There was no limit. | A holder repeats it 32 times. |

## Re-INVITEs that cross by chance

JsSIP's dialog answers 491 and then passes the request on all the same, which rolls back the browser's own offer. By its source, no answer of ours helps: a 200 no longer fits, a refusal ends the call, and after a 491 it repeats the old offer without making it again.
A `reinvite` handler in the page that rejects such an offer cures it, so the example in the reference has one. `TestBrowserWhoseHoldCrossesTheHeirsReinvite` forces the crossing, and loses the call without that handler.

Asking a browser by UPDATE without SDP would spare pages without the handler in most takeovers. It was not built: transfers and fixed addresses need the re-INVITE anyway, and it also mends a session that the lost owner had changed without a save.

## What held

- In reading: CertificateVerify and Finished cover the right transcripts, and no key leaves before the fingerprint is checked. The server's random and ECDH key differ for each secret and ClientHello, and the secret comes from ChaCha8.
- Six browsers, two of them with only Opus, made 218 calls in `arp` mode through two kills, two freezes and two stops. All had audio both ways and one record, and no WebSocket closed. Bills were from 272 ms under to 931 ms over the script's own rough times.
- A call lasted through an upgrade from fcf2955 with a longest gap of 37 ms. Of the 132 browsers' calls under faults that followed, one was lost, to the third find.
- Traces mask ICE passwords. Neither those nor a call's secret were in the logs or the nodes' files.
- Early media from one fork and an answer from another, late offers, holds from either end and by UPDATE, ICE restarts, declined video, data and T.38, changing SSRCs, pickup, two tabs, keys through a converter and a hold of 70 s all worked.
- A browser that closed without a BYE was billed to that moment, although its peer was cleared only 57 to 59 s later.
- A `verstat` or `Attestation-Info` that a caller put on an unsigned call did not reach the phone.
- The one-pass SIP parser gave the same responses as the one before it to 3,000 OPTIONS, about 70% of them with one character changed.

## Leads

One lead could leak: traces showed a mobile's `pn-prid`. They now hide it. Those below have not been tried. The first can end a call, and the rest lose no data and give no wrong answer.

- The parser drops a browser's `red`, so `ClearOf` does not see its number. Firefox's and Safari's rules for numbers were not tried.
- A browser's DTLS `close_notify` is ignored. It could clear the peer of a closed tab at once. This and the next [have since been fixed](bugs/browser-closed-tab-keeps-its-peer-waiting.md).
- Repeated flights keep their records' sequence numbers, where RFC 6347 §4.2.4 has new ones. A client that got a record but threw its message away would take the copy for a replay.
- With BGP, while no server has an IPv6 session, all count as unfit. IPv4 calls outlive a loss, but nothing is lent and a drain is refused. No test keeps this.
- Not run: IPv6, fixed addresses, NAT, two sites, baresip, push, and real signatures. Signing, verifying and `Supersede` were only read, and no disk was slowed to make saves overlap.
