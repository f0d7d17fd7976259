# An heir's early announcement can draw an address away although no fence follows

**Open.**

**Who found it.** The lab's `majority-loss`, as a partition began.

**How it shows.** The heir sends one ARP packet for an address that it does not come to hold. The address's packets go astray until its holder has a lease and announces again, which it does every second.

**Cause.** The heir announces when the holder's lease has run out, and cannot know whether its write will succeed.

**What was tried.** Leaving that announcement out, with which the test below passes. It was not adopted, since every takeover without a standby would lose [a part of its gain](../announcing-early.md). That cost was not measured again.

**Test.**

    go test -tags open ./internal/server/takeover -run TestNoAddressIsDrawnAwayByAFenceThatIsNeverWritten
