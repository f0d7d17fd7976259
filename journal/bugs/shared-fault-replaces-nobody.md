# The limits on replacements ignore the room that other servers have

**Open.**

**Who found it.** A model that read the journal, and had written none of it.

**How it shows.** If three of seven servers are starved, none is replaced. A second server whose call loop hangs waits for 30 s after the first.
Lossy links between two groups are no such case: two of five servers that lost packets to all the others were replaced together.

**Cause.** The view has no server's load, and a request to be replaced does not say whether a loop hangs or the store is slow.

**What was tried.**

- Forgetting a server's request once it is fenced. The second server was then replaced, and the tests of askers and of a stalled store passed. It was not adopted, since servers that ask in turn because the store is congested look the same, and would all be fenced one by one.
  The request needs a reason, which every grantor must pass on.
- Letting just under half of the servers be set aside. That alone changed nothing, since starvation has its own limit of a third. Beyond that limit a stall counts as common, which is what keeps a crowded host from false takeovers.

**Tests.**

    go test -tags open ./internal/cluster/lease -run TestASecondServerThatHangsIsReplacedToo
    go test -tags open ./internal/server/health -run TestThreeOfSevenServersThatAreStarvedAreReplaced
