# A refresh without the store, and the phone that went away and came back

## Problem

Refreshes are nearly all of a registrar's work, and must not cost a write. But a contact has one binding. If a phone registers at address X, then Y, then
X again, X's memory says "unchanged" while the store says Y. When Y's binding expires, the phone is unreachable for as long as it keeps refreshing at X.

## Options

Only the last was built. The others were set aside by argument.

- **Watch the bindings.** Every server would hear every write.
- **Read the binding at each refresh.** Exact, but 20,000 linearizable reads a second at 600,000 phones, and refreshes would stall in an election.
- **Let all waiting refreshes share one read** of a counter for the address. Cheap only if they wait for each other, which adds that wait to each.
- **Keep a binding for each address**, and merge them when a call looks. Nothing goes stale, but a phone that moves is registered twice until expiry.
- **Use CSeq, with a notice as the net** (chosen). A visit to Y uses up a CSeq. So X answers from memory only when the Call-ID is the same and no number
  is missing, counting those that its own challenges used. Otherwise it reads, and writes if the store differs.

CSeq alone does not cover a phone that keeps a Call-ID for each server. So Y's write also leaves a notice under X's address, and every server polls its own
notices once a second. If X has answered that phone from memory since the notice, it stores its binding again. For up to a second such a phone is called over Y,
which it used a moment before.

## Layout

One key holds all of an extension's bindings, so that a call needs one read and two addresses cannot both add the same contact. Each binding is copied under
its address, for the heir to list. A request guesses that the key is as its holder last saw it, or absent, and so takes one round trip.

## What went wrong

- The sweep that expires bindings went forwards through a slice from which expired entries are swapped out, a quarter of its current length at each tick.
  A test with 3,000 bindings found 39 still there several seconds late. It now goes backwards, by a stride fixed for the round.
- The lab's rebooted TCP phones come back with a new Call-ID and port, and so look like second devices. Replacing by IP address and Contact host at once
  would stop one of two real devices behind a NAT from ringing. The old binding goes only once its connection is known to be closed.
- 60,000 phones booting within a second at one two-core server took 26 s. At most 512 writes were in flight, so that calls waited behind few, and the answers
  to each round went to the back of the loop's queue, which retransmissions kept long. Now the answers are taken before each request, and the same start
  took 10.1 to 11.7 s in four runs. The queue's bound was cut and the credentials' parser replaced between the two measurements, and the machine's load
  differed, so that gain is not this change's alone. What remains is CPU: each phone's two requests and nearly four retransmissions, at about 260 µs a phone.
  The profile is flat: sending 18%, checking credentials 19%, parsing 16%, the collector 13% (under refreshes that are each challenged).
- Grants were first cut by up to a half for a new binding and a fifth for a refresh, to save traffic. But a restarted phone on UDP asks for the very binding
  that it had. In `scenarios/boot-storm.yaml` scaled down to 8,000 phones and 5 servers, the busiest second of refreshes was 6.4 times the mean. With every
  grant cut by up to a half it was 2.8 times (one run each; the second was void for the lab's own lateness on an overloaded machine).
- A retired address has no holder to expire its bindings. Each holder first looked, every 30 s, at the one key after its own address's. But etcd walks a whole
  range to count it, whatever the limit, and all holders looked at once. In a boot storm of 60,000 phones, writes then waited over 3 s, a server asked to be replaced, and
  booting took 16 s and more. I blamed the storm's own writes and cut those in flight from 512 to 128 a server, and the next run was worse. The profile
  showed the walk. Now the deletion of an address leaves a key that says so, and the same storm took 10.2 s. With 128 in flight a later run took 14.7 s: requests had all arrived within 4 s and then queued for the store, one
  slow round trip for each 128. With 384, as now, it took 11.9 s, and 14 TLS phones gave up waiting and reconnected. Each figure is one run with all audio, on 32 cores
  that the servers share with the phones, which leaves none idle in the first seconds. The last two were void for the lab's own lateness, and the aim of 10 s is not met.
