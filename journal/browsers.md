# A browser's ICE and DTLS follow from one secret

**Problem.** A browser takes only ICE and DTLS-SRTP. Both have state, and the server that has it may die at any moment. A probe had shown that the SRTP keys and the ICE password are enough for a second process once the handshake is over. The handshake itself comes just after the answer, when the call is already saved and promised to survive.

## The certificate

The call's owner writes the fingerprint into the SDP, and any holder may have to show the certificate.

| Option | Why not, or its cost |
|---|---|
| One for each server | An heir could not finish a handshake, and the owner would have to ask the holder first. |
| One for the cluster, from its secret | It costs nothing for a call. But it must outlast a change of the secret, or calls in progress break. |
| **One for each end, from a random secret in the call** | 170 to 177 µs on the call loop, once for each browser. It is signed without randomness, so every server makes the same bytes. A test pins them. |

The secret takes the place of our SDES key, under a suite name of its own. The rules against downgrades, for required encryption and for new keys in a new dialog then held without a change.

Sealing did not quite. The store seals a value that names a suite, and an anchor's stored Spec has the secret before it has any suite. The secret now begins with that name.

## ICE

An anchor derives the password from the username in the check. So it needs no list of credentials, and those from before a restart work until the browser has moved. The username follows from the anchor's address, so the ordinary re-INVITE to a new fixed address is an ICE restart with no code of its own.
A good check costs 3.2 to 3.3 µs on the audio thread. One without the secret's stem costs 16 ns.

A check can be replayed from another address. It therefore does not take the audio from a source that is talking.

## The handshake

**First design: pion's server, with its last flight held back until the keys were saved.** That covers every moment but the round trip in the middle. There the heir reported a handshake that it had not begun, and the call offered a new certificate.
Chromium started again, and the call went on. The wrong guess was that Firefox would too. It accepts the offer and restarts ICE, but goes on repeating its old flight, and the call was cleared after three tries. `TestBrowserWhoseHandshakeMeetsACrashIsHeard` shows it.

| Way out | Why not |
|---|---|
| Seed pion's randomness | It draws its ECDHE key from the global source. |
| Offer a second audio stream, which gets a new transport | The page's microphone stays on the first. Not tried. |
| Be the client | The browser then has the state that we cannot match. |
| INVITE with Replaces | It works only if the page has code for it. Not tried. |

**Second design: our side is a function of the secret and the ClientHello.** The ServerHello's random and the ECDHE key are derived from both. The ClientHello is saved before it is answered, so any holder can make the same first flight and check the browser's second.
It is about 230 lines over pion's messages, key schedule and cipher, with one cipher suite, no resumption and no renegotiation. It needs no timers, since the client repeats its flights. Both browsers pass that test, and need no re-INVITE.
It costs a second save. Forward secrecy lasts from the call's removal, as it does for the stored keys.

The first design remains for an end that insists on being the server. Its server's half is in [experiments/pion-dtls-server](../experiments/pion-dtls-server).

Our side of a handshake takes 475 to 481 µs, and handshakes keep to a quarter of the cores. 5,000 at once took 1.9, 1.6 and 1.7 s at one relay on 3 cores of a crowded machine, with 729, 294 and 0 repeated datagrams.

## SSRCs

Holders after the third [share two SSRCs](one-stream.md), for phones that take only eight. Browsers always get a fresh one, since Chromium is understood to give a page only the newest unsignalled stream. Reuse was not tried. They therefore never wait for a grant.

## What else went wrong

- RTCP went out from the port above the anchor's. Both browsers played the audio all the same, and only reading the code showed it.
- The lab's packet ring ignored datagrams of over 276 bytes, and so our first flight. Its browsers had no audio, and 404 calls were lost.
- With fixed addresses JsSIP did not notice the loss within 30 s, since it sends no keep-alives. With one a second, a kill cost 2.0 to 3.0 s in four runs.
- A browser's own output is a poor measure of a gap. Firefox played a pure tone through a lost machine without a break, by concealment. The lab's figures count packets.
- Firefox's ICE fails against `cluster up`, whose addresses are on loopback. Chromium's does not.
