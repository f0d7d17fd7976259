# Stale audio after a far site's return

**How it showed.** `far-sites` failed its one run at full size on an idle machine. Ends accepted 26 stale packets. The three that the report names came from one address at 95.4 s, and were 206 to 253 ms old. Calls on one server had gaps of 275 ms then, without a lost packet.

**Cause.** The lost site had returned at 75 s, and its addresses were going home. In such a move a packet was offered to the heir and handed back at each of its anchors, which is up to five crossings of 35 ms.
Once the heir had its orders, newer packets crossed once or not at all. The old holder never saw those, so it could not tell that its own had been overtaken.

That is read from the code and from a run with 9 servers, which had gaps of up to 184 ms at those moves and no stale packet. The full run's logs were not kept.

**Fix.** [The heir permits the old holder to relay](../far-moves.md), so that no packet makes the detour. It needs level 2.

A second cause, [a backlog at the last holder](../drains.md#stale-audio), was fixed later.

**Test.** `TestAMoveToAFarSiteDelaysNoPacketByMoreThanOneCrossing`.
