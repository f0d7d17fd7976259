# A drain on crowded cores had long gaps, and once lost a call

**Open.**

**Found by** the lab and the audit, at the last release.

**How it shows.** `harborline`, seed 280501, lost a call in its drain and passed a stale packet while the host was starved. The audit's run 505 had 1,082 drain gaps over 200 ms. With fixed addresses, 3 of 8 rolling restarts had gaps of 1.3 to 1.6 s.

**What was tried.** Several causes of such gaps have been fixed since, among them [a lost 200](bug-history-fixed-drain-gap-after-lost-200.md) and [a lost request](bug-sim-drain-loses-request.md). `harborline` passes with 5 servers and 300 calls on 4 cores (seed 2861). The runs above have not been traced, or repeated at full size.

**Test.** `stayline lab run scenarios/harborline.yaml --seed 280501`, on 32 cores.
