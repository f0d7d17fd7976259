# Four of five members that a force left behind can serve again, and lose what they confirm

**A limit.** The proof is below.

**Who found it.** A model that tested the core and had written none of it.

**How it shows.** All five members stop, and one is forced and confirms a tenant. The other four start while it is down. They list no such tenant, and confirm an import that is gone once the forced member is back. Call records are merged back.

**Cause.** Only the forced member knows of the force. The four have the same disks, and hear the same silence, as after a power cut in which the fifth died. They must start then, since five members are to outlive the loss of one. So no rule of theirs is right in both cases.

**Why no rule closes it.** Take two runs that are the same until all five stop. In the first, the fifth machine is dead. In the second, it is forced, confirms a change, and is then down, as is every node that has met it. The four have the same disks and clocks and receive the same packets in both, so they do the same in both.
In the first a majority of members and a server survive, so P1 says that they must serve. In the second, whatever they confirm contradicts what the forced member has. Merging cannot repair that, since two changes may exclude each other.
That the four have restarted is true of both runs, so it tells them nothing. Each rule therefore gives up either an unattended start with one member dead, or this.

| Way | Why it is no fix |
|---|---|
| Five members wait for all five, as three do for three | It closes this, and breaks P1 in the first run, which needs no operator's mistake. The only way out would be a force. |
| Four that have restarted wait for the fifth, or for an operator's word that nobody was forced | The operator's word is the only thing that can differ between the two runs, so this is safe. But after a power cut that kills one member no call, not even to an emergency number, is then possible until a person acts. That needs one common fault, while the loss needs a force, a start against the runbook, and the forced member down or out of reach. |
| They wait for a set time, and then serve | The forced member may be down for longer. Every power cut with a dead member is that much longer, and nothing is closed. |
| They carry calls, whose records are merged back, and confirm nothing else until the fifth answers or is removed | Voicemail, recordings, forwarding and queues' logins all confirm writes, so an ordinary power cut would stop them until a person acts. The calls would also follow the old directory, with the phones and passwords that the forced side has since removed. |
| The force changes the cluster's secret | The four still have the old one, and serve each other, their own servers and the API. Reaching them with anything is what a force cannot do. |
| The force names the members that it gives up, and asks that their disks be wiped | That is a rule for the operator, as the runbook's is. |

The one thing that both sides share is the bucket, and there the four [now delete nothing](sounds-old-founder-expires-kept-sound.md).

**What was done.** The runbook now starts the former members one at a time, so that they never have a majority among themselves. [The first fix](store-force-undone-by-old-members.md) named this loss only as a cost.

**Test.** The script of this name is expected to fail.
