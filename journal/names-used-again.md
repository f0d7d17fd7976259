# Telling a thing from an earlier one of its name

Tenants and mailboxes had identities already. Rooms, agents and entity tags went by a bare name, and three scripts showed a new thing inheriting from a deleted one.

## The options

These were weighed by reading. Only the chosen ones were built.

- **A random id in each thing.** It would add bytes to each of millions of phones, and an export that is applied again would have to carry it or change nothing without it.
- **Ending what belongs to a thing after its deletion.** A node can die between the two steps, and a party can take its seat just after the room was emptied.
- **A count of deletions for each kind and name.** It is written in the deletion's own step, and costs nothing for a name that was never deleted. Such a name keeps its keys, so meetings go on through an upgrade.
- **Clearing what was left, before a name is used again.** A crash then leaves only a thing that was not added. It also works for names that an earlier release deleted.

## The choice

Rooms and entity tags use the count. It is not exported, since no meeting or tag outlives its cluster.

Agents are cleared before the name is used again. The ledger finds an agent's status, its calls and its registration by one name, so a count would have changed its queries and each call's saved names.

A new queue gets a [baseline](bugs/api-new-queue-inherits-counts.md) instead. Reports subtract two readings, and counts that fell would make them negative.
