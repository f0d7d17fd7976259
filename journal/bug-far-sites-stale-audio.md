# Stale audio after a far site's loss

**How it shows.** `far-sites` failed its one run at full size on an idle machine. Ends accepted 26 stale packets. The three that the report names came from one address at 95.4 s, and were 206 to 253 ms old. Calls on one server had gaps of 275 ms then, without a lost packet.

**Cause.** Not traced, and no fix has been tried.
