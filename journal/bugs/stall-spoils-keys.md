# A stalled server threw away the keys that had reached it

## How it showed

The interop tests ran while one process of each was frozen about once a second, for up to 400 ms. With a lease of 1 s that caused no takeover, and 58 of 62 cases passed.
The other four were all in menus, with keys in the audio. At one and a half freezes a second, none of 20 such runs passed, while both runs with keys by INFO did.

The first guess was that a frozen baresip merges two equal keys, and that the tests should type more slowly. It was wrong: a log of the keys that the call took had every one, with gaps between them.

## Cause

The relay drops a packet that has waited 100 ms, so that a freeze is not followed by old audio. It did so before the anchor saw the packet.
The keypad then found three or more packets missing, which could have hidden a press. So it spoiled the open entry, or one that began in the next 3 s, and the caller was asked again.
A key that was pressed in the stall was lost, and so was that part of a message.

## Options

| Option | Result |
|---|---|
| The tests type again when they are asked to | Not tried. They would no longer notice a caller who is asked without need. |
| A higher age for all packets | Not tried. It moves the limit, and plays old audio. |
| An anchor that answers its end still hears a stale packet, which is not relayed | Chosen. Five runs of five passed under the same freezes. |

To the keypad and a message, such a packet is one that the network delayed. It does not count as the time when the end was last heard, so bills are as before. It reaches no mixer, and no recording of a call.

`TestDigitsThatWaitedThroughAFreezeAreTakenWithoutAGap` got `1?3` for `123` before the change.
