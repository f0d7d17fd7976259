# Four of five members that a force left behind can serve again, and lose what they confirm

**Open.**

**Who found it.** A model that tested the core and had written none of it.

**How it shows.** All five members stop, and one is forced and confirms a tenant. The other four start while it is down. They list no such tenant, and confirm an import that is gone once the forced member is back. Call records are merged back.

**Cause.** Only the forced member knows of the force. The four have the same disks, and hear the same silence, as after a power cut in which the fifth died. They must start then, since five members are to outlive the loss of one. So no rule of theirs is right in both cases.

**Why no rule closes it.** Take two runs that are the same until all five stop. In the first, the fifth machine is dead. In the second, it is forced, confirms a change, and is then down, as is every node that has met it. The four have the same disks and clocks and receive the same packets in both, so they do the same in both.
In the first a majority of members and a server survive, so P1 says that they must serve. In the second, whatever they confirm contradicts what the forced member has. Merging cannot repair that, since two changes may exclude each other.

| Way | Why it is no fix |
|---|---|
| Five members wait for all five, as three do for three | It closes this, and breaks P1 in the first run, which needs no operator's mistake. The only way out would be a force. |
| The force changes the cluster's secret | The four still have the old one, and serve each other, their own servers and the API. Reaching them with anything is what a force cannot do. |
| The force names the members that it gives up, and asks that their disks be wiped | That is a rule for the operator, as the runbook's is. |

The one thing that both sides share is the bucket, and there the four [now delete nothing](sounds-old-founder-expires-kept-sound.md).

**What was done.** The runbook now starts the former members one at a time, so that they never have a majority among themselves. [The first fix](store-force-undone-by-old-members.md) named this loss only as a cost.

**Test.** The script of this name is expected to fail.
