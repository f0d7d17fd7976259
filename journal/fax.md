# T.38 as a codec

## The problem

A fax call begins as audio. One end then offers an `image` stream in its place, and the other must be offered the same. Each leg here has its own offers and answers
(answer-reinvites-locally.md), so the re-INVITE cannot simply be passed on, and a server may die at any point of the change.

## Options

- **A second stream with its own anchors.** It would allow audio and T.38 at once, which fax machines do not need. Allocation, standbys and drains would all have had to learn of it. Not built.
- **A codec** (chosen). The parser gives an `image` stream one codec, whose parameters are its attributes. The rules for a change of codec then hold the offer until the other end has answered,
  give each end the other's attributes, answer 488 if it refuses, and go on after a takeover. The stream keeps its anchor.

The model leaks in three places. DTMF is added to the codecs wanted of a peer, which would ask a fax for it without end. Recording moves a call to a codec that it can read, which would end the fax.
And an end that falls silent is suspected, while a fax machine is silent for as long as it receives a page.

The relay cannot tell UDPTL by its bytes: from the 32,768th packet its sequence number looks like RTP's version. So the anchor is told, and reads nothing.
