# The time for which a key is held counts as a pause, so a slow typist's entry is cut short and accepted

**Fixed.**

**Who found it.** A model that tested the clients and the earlier fixes to them, and had written none of it.

**How it showed.** a menu has the key 4 and dial_extensions. A caller dials an extension that begins with 4. It holds each key for 1.5 s, and pauses for 2 s. With --control it holds each for 0.1 s. The result: the destination of key 4 rings.

**Cause:** Listener.Hear (internal/media/keypad/keypad.go) reports only a press's start, and takeKeys (internal/call/script/gather.go) counts keyTime from that.

**Fix.** The report for which an entry's time-out already waits says how long ago a key was down, and the pause is counted from then.

**Test.** `TestAnEntrysPauseBeginsWhenItsKeyComesUp`. [The script](../../test/repro/office-held-key-ends-entry) has the steps.

**Cost.** One more save after a key that is held for over 300 ms, if a pause follows it.
