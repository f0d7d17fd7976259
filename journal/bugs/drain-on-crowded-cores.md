# A drain on crowded cores had long gaps, and once lost a call

**Fixed:** servers that [stall together are waited for](../common-stalls.md). A gap as long as the stall itself remains, in a drain or not.

**Found by** the lab and the audit, at the last release.

**How it shows.** `harborline`, seed 280501, lost a call in its drain and passed a stale packet while the host was starved. The audit's run 505 had 1,082 drain gaps over 200 ms. With fixed addresses, 3 of 8 rolling restarts had gaps of 1.3 to 1.6 s.

**What was tried.** Several causes of such gaps have been fixed since, among them [a lost 200](history-fixed-drain-gap-after-lost-200.md) and [a lost request](sim-drain-loses-request.md). `harborline` passes with 5 servers and 300 calls on 4 cores (seed 2861). The gaps with fixed addresses fit [ends that stayed on their old anchors](history-fixed-drain-strands-latching-ends.md), which is fixed.

Seed 280501 was run again at full size on a host so crowded that the lab ran 3.1 s late. It lost no call. The drain's worst gap was 1,201 ms, and that of calls which it did not touch 1,164.
The lab counted 18 stale packets, each 58 to 173 ms old. It counts a packet that ten others overtook, and a late lab sends ten at once, so a reordering of an instant is enough. The lost call of the first run is not traced.

Six drains with fixed addresses, 150 calls and SRTP on every phone were run with three servers and the lab on three cores. That found [two](srtp-ask-waits-for-sweep.md) [causes](srtp-new-ssrc-when-peer-moves.md), which are fixed. The worst gaps were then still 160 to 416 ms.
A log of the saves shows why: in the drain they take up to 90 ms, where the median is 10. An end that has accepted its new anchor waits for the save of the other end's, and then for its grant of SRTP indexes.
With 5 calls handed over in each step in place of 50, one run had worst gaps of 100 to 226 ms. That was not kept: it still fails, and a full server could not drain in 30 s.

**Fixed addresses.** The burst was the drain's own. Every owner moved all its ends at once, whatever the size of a step, so each answer waited behind the others' saves. Owners now begin those moves 15 ms apart, and all within 0.9 s, while the old anchors still work.
Three servers, 150 calls with SRTP and the lab shared three cores with 12 busy loops. The builds ran alternately:

| Worst gap, ms | | | | | |
|---|---|---|---|---|---|
| All at once | 228 | 118 | 162 | 317 | 297 |
| Spread out | 117 | 176 | 141 | 120 | 123 |

The first three pairs stopped the server as its drain was ending and settled for only 1 s, and five of those six runs failed for calls that had not ended by then. With floating addresses the same load gave 68 ms, in one run.

**What is left.** With 48 busy loops on the three cores, a drain with floating addresses lost no call but had a gap of 351 ms, in one run. Calls that the drain did not touch had the same gap at the same instant, so a server was probably without a core. The lost call of seed 280501 is still not traced.

**A cause that was ours.** A drain's burst of allocations [set off the collector](../collector-in-a-takeover.md) in its heirs. No collection starts then any more.

**A host that withholds its cores.** Seed 280501 ran twelve times on a virtual machine with 32 cores. In the eight runs in which the lab was at most 113 ms late, the worst gap in the drain was 59 to 108 ms.
In three the lab was 273 to 414 ms late, and the drain had 204 to 269 ms, with three different builds; untouched calls had more each time. In one the lab was 4.4 s late. That run of fcf2955 replaced healthy servers,
had silences of 14 s, and lost calls. A listener hangs up after 6 to 15 s of silence, which is the likely end of the first run's call too.

**Test.** `TestADrainsMovesOffAFixedAddressAreSpreadOut`. For the lost calls: `test/repro/gray-common-stalls-fence-healthy-servers`, and the tests of `lease/stalls_test.go`.
