# Each leg negotiates by itself

## Problem

An end's re-INVITE must be saved before it is acknowledged, and answered by whoever owns the call next: until it is, real phones refuse our own re-INVITE with 491, and most hang up after 32 s.

## Options

1. **Pass it on**, as most back-to-back user agents do. The request stays pending for the far end's round trip (up to a second on a slow phone, and without limit on a phone that has lost its
   connection). That takes two saves, couples glare on the two dialogs, and makes hold depend on the far end. Not built.
2. **Answer it ourselves.** The relay hides each end's address and keys from the other, so a new port, a hold or a refresh is no news to the far end. The only thing that two ends must agree on is the codec.

## Choice

The second. The request is answered in the step that saves it, so an heir only ever repeats a 200. Hold is one flag, which mutes the holder and plays music to its peer. One rule covers the codec:
an end is re-INVITEd when it may send something that its peer cannot take. That rule also serves transfers, a fork that answers with another codec than the early media had, and a change of codec, which is the
one case in which an end's request waits for the far end.

Only one end is asked at a time. Two ends with no common codec, asked at once, would each accept the other's and swap for ever.

## Costs

- The held end is not told that it is held, and hears silence if it has neither PCMU nor PCMA.
- Only what `internal/sip/sdp` models crosses the call: one audio stream with its codecs, their parameters and the packet time. T.38 and video are declined.

An INVITE without SDP is the exception, and is passed on as it is. Offering the callee a list of our own would have been simpler, but a callee that picks one codec from it may pick one that the caller lacks.
