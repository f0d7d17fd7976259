# A fixed drain left calls silent on an heir that was cut off

**Found by.** A model that tested the leases, the fences and the moving of addresses, and had written none of it, found it with `test/repro/fence-fixed-drain-to-cut-off`.

**How it showed.** A server was stopped while one heir could not reach the phones. That heir's calls stayed silent beside a healthy one.

**Cause.** A drain's re-INVITEs leave from the old address, so an heir had nobody to probe from its own. The healthy heir also [took itself for cut off](fence-fixed-drain-fences-heir.md), and so replaced nobody.

**Fix.** An heir probes the ends of the calls that it gets, from its own address. A NAT drops those probes, so their silence counts only while no audio arrives either.

**Test.** `TestTheHeirOfAFixedDrainIsCutOffIfNeitherAnswersNorAudioCome`. The script's worst silence was 1,668 ms.

**Cost.** Each such end gets up to one OPTIONS a second, within the server's 35.

**What failed, or is left.** Letting audio excuse every probe from a fixed address failed `TestServerThatRejoinsCutOffKeepsNoCall`, where only the way out is cut. An heir that gets audio but cannot send, and has no phone or carrier of its own, still looks like one whose ends are behind NAT. Ends on TCP cannot be probed from another address.
