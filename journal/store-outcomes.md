# The true outcome of a write that timed out

## Problem

A write in flight to a dead leader hangs for seconds, so it has to be sent again within tens of milliseconds. But the first copy often commits all the same.
A counter for each incarnation stops the second copy from applying. It does not say what the first one did, and a batch holds hundreds of
transactions, each of which passed or failed on its own. A claim that succeeded but reads as failed is a call that nobody runs.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Tell the caller "unknown" | Every caller needs recovery code that runs only in an election. |
| Read the keys back and compare | A delete leaves nothing to compare, and another server may have written since. |
| Wait for the first copy's answer | It is on the member that died. |
| A receipt key for each batch | At 500 batches a second on 12 servers, kept for 90 s, that is half a million keys. |
| Use the counter as the receipt | The fence deletes it, so a batch that applied just before the fence would read as refused. |
| **One receipt for each session, and a mark for each transaction that failed** | Chosen. Failures are rare, so the usual cost is one small put a batch. |

A mark counts only if its revision is the receipt's, so nothing needs cleaning. The batch's reads are repeated at that revision.
A lone write gets the same treatment with a receipt of its own, so no caller anywhere handles an unknown outcome.

## How we know

The linearizability test's model has no "unknown" outcome. Twelve workers swap six keys through freezes, kills, wiped disks and a restart of all members;
runs have had 14,000 to 68,000 operations. When a recovered batch is made to report failure, the test fails, so the path is really taken.

## What etcd does that we had not expected

- It sends **any** nested transaction through the Raft log, even one that only reads. Batched reads are therefore flat, and the client checks their conditions.
- A transaction with no range in it counts as serializable, and answers from a stale copy. A read with nothing to read asks for a dummy key.
- It checks all of a batch's conditions before it applies any write. So two transactions that share a written key never go in one batch. A property test
  compares batched and serial results.

## Mirrors

A watch on a frozen member is silent, and any timeout that detects that would be heard by callers. So a mirror watches every member and drops what it has seen.
With a follower frozen, 300 writes reached the mirror a median 6.1 ms after they were sent, against 6.3 ms for the write's own answer. The price is that each change is
sent three or five times, which is why only small things are mirrored.
