# A phone that was far behind in reading lost its queued messages in a drain

**Fixed.**

**Who found it.** A model that read the journal, and had written none of it.

**How it showed.** A phone that acknowledged nothing during a drain got 24 of its 300 messages afterwards.

**Cause.** A connection's last mark had the bytes that were staged for the socket, and not the queue behind them. Such a phone also used up the 0.5 s in which all of its address's queues were to empty.

**What failed.** Giving the queue 5 s to empty. The same 24 arrived, since the socket takes no more.

**Fix.** From level 3 the last mark has the queue as plain messages. The heir seals them, and sends them ahead of its own. The connections that are furthest behind make their last marks last.
An heir had 1 s for each batch of marks, which a large one could miss between sites. That limit is now for each wait for bytes.

**Cost.** An address's last marks can be 2 MiB larger, and its adoption waits for them. A connection whose queue does not fit into that is reset, and its senders are told. Until an upgrade to level 3 is finished, a queue that fits is still lost.

**Test.** `TestAPhoneThatIsFarBehindGetsEveryMessageAfterADrain` and `TestAnHeirWaitsForABatchOnlyWhileItKeepsComing`.
