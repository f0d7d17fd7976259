# A connection's test whose network delivered what it should have lost

`TestAPhoneThatBacksOffInASlowMoveIsNotTakenForAGap` failed once in CI at 68e2c92: the phone's message did not reach the heir in 40 s. Its set-up had taken 0.1 s, so the machine was not starved then.

| What was tried | Failures |
|---|---|
| 150 runs at once | None |
| 600 runs whose processes were stopped for up to 200 ms, twice a second | None |
| About 600 runs on one core beside two busy loops | None |
| 3,000 runs with a shorter move, and random delays before the crash and the adoption | None |
| 900 runs on two cores, where most took over 80 s | 5 of this kind. Five more failed before the crash, so the gate's lease had probably lapsed. |

I guessed that the kernel reset the phone between the holders, and that the test's device delivered that late. With both delays forced no reset left, and I wrongly gave the guess up.

A failing test of that rig now prints its last 100 segments. The next failure, in one of three runs of the whole package with stops of up to 100 ms, showed that the guess was nearly right. The phone's last ACK drew a reset while the first holder was closing, and the path was down.
But the path judged a packet when it read it, which was 48 ms later, and by then it was up again.

**Fix.** The path reads all that the device holds before it comes up. The product and the test's assertions are unchanged.
