# The exceptions that can lose a call, a record or privacy

Every exception and "do not" in the manual was reread. This entry lists those that can do such harm under the settings that `stayline init --addresses` gives: ARP, the kernel's gate and the default lease.
Each is either *unavoidable*, with the reason, or *open*, with what would close it. A costly remedy does not make a fault unavoidable. This is a model's reading of the manual. A remedy that has since been built is marked as closed or fixed, and the others have not been measured.

## Calls

| Exception | Verdict |
|---|---|
| Without a majority of the root no audio flows, and calls whose ends give up are lost. | **Unavoidable while P3 and P4 stand.** A server cannot tell a dead majority from one that has replaced it. A system that allowed two senders could keep the audio. |
| A ringing call gets 503 after an outage of over 28 s. | **Unavoidable** if it had no response, since its INVITE times out at 32 s. **Open** for one that had, whose caller may still wait; asking the caller would close it. |
| New calls get 503 in overload, past `max_calls`, or while the store cannot write. | **Unavoidable** past the machines' capacity. A call that the store has not admitted could only be carried without its record and its limits. |
| An emergency call waits while the store cannot write, though its server has a lease. | **Closed.** It goes on after 1.5 s: [the design](emergency-without-the-store.md). |
| A member that restarts without a majority waits for all the others, so two of three are not enough. | **Unavoidable while P10 stands.** Nothing on an old disk shows that it is old. |
| A TCP or TLS connection is reset if its server and [all three backups](bugs/phones-holder-and-backup-lost.md) die together. Its phone cannot be called until it reconnects, which took baresip up to 383 s. | **Not promised**: the specification covers one crash. Backups are chosen without regard to racks, so one power cut of four servers can do this. |
| The same at the heir's limit on connections. | That is capacity. |
| A drain resets a connection in its handshake, and after 20 s or 30 s drops calls that still ring on one that cannot move. | **Open.** The drain could wait for as long as they ring, which would delay a stop by minutes. |
| A server that is cut off from its phones is not replaced if none of its ends answers OPTIONS, and fewer than three send audio. | [**Open.**](bugs/cut-from-few-deaf-ends-goes-unnoticed.md) Servers could probe each other's service addresses by way of the phones' router. |
| Such a server gets its addresses back untested, and its calls are silent again for 1 to 2 s if it is still cut off and no ping shows that. | [**Open.**](bugs/cut-off-server-is-tried-with-live-calls.md) A spare address from which to probe would close it. |
| A fault that over a third of the servers share replaces nobody, and a hung server waits if another asked within 30 s. | **Unavoidable** if all share it. **Open** otherwise, since the limits are fixed and do not look at the room that the others have. |
| The connection of an end that is out of reach for 4 s in a takeover is reset, and its phone cannot be called until it reconnects. | A choice. Without it [the old owner's request could arrive after the claim](bugs/old-request-reaches-an-end-late.md), which breaks P3. Nothing proves that 4 s is the best limit. |
| A standby relays a lost holder's audio on a majority's loan, before the fence. | A choice, which keeps audio from waiting for the store. See N11 below. |
| After a stall that many servers share, a takeover or the replacement of a starved server comes up to 3 s later. | A choice, within P1's 5 s. Without [the wait](common-stalls.md), healthy servers were fenced. |
| A carrier with a limit on re-INVITEs is paced only if the trunk says so. | No call is lost, since a refusal leaves the call up where addresses move. |
| A tenant with no number sends its extension to the emergency service. | **Unavoidable**, since there is no number to give. Provisioning and `doctor` warn. |
| A cluster of 100 servers does not pass, and some seeds of the simulation fail. | **Open.** The [known issues](../README.md#known-issues) have the cases. |

## Records and bills

| Exception | Verdict |
|---|---|
| A call that is refused before it is admitted has no record. | **Unavoidable** while the store cannot write, or takes fewer writes than INVITEs come. No billable time is lost. See [N19](narrowed-promises-bills.md). |
| An end hangs up in a fault, and no surviving anchor heard it. The bill is short by up to the fault's length. | **Unavoidable** where no running server got any packet of that end. |
| The owner and the caller's anchor are lost within one write of the ACK. | **Unavoidable.** The ACK is saved at once. |
| A lost 200 or BYE shifts a bill by its repeat. | **Unavoidable.** A copy carries no time of first sending. |
| A silent end that goes without a BYE is billed up to 30 s short. | Some error is **unavoidable**, since only a probe finds it. A bill that ran on until a later fault is [fixed](bugs/vanished-end-on-a-connection-billed-to-a-fault.md). |
| An end hangs up as its owner is lost just after an outage, or just after it first muted. | **Unavoidable.** The first is one write long. In the second nothing tells a mute from a hang-up. |
| A call is billed for an outage that it lived through in silence. | A choice. `silent_ms` lets the operator take it off. |
| Packet counts leave out the last 5 s. | **Open**, and no part of the bill. A last report would close it. |
| `members force --accept-loss` loses the last writes. So does the loss of the ledger's files on every member. | **Unavoidable.** They were only on the lost disks. |
| Two old disks at once, or a disk that drops what it synced, can lose writes. | **Unavoidable** with three members, since no copy is left. |
| Past 10,000 refused records, or 384 MiB of unarchived ones, records wait or ordinary calls are refused. | No record is lost, and emergency calls have a reserve. |
| A sole founder whose whole machine goes back confirms what is later set aside. | [**Unavoidable**](bugs/store-sole-founder-goes-back-whole.md) only while a cluster of one may restart by itself. A setting that refuses such restarts would close it, and is not built. |
| A few drain seeds give a bill that is 1 to 2.2 s short. | [Fixed](bugs/short-bills-in-drain-seeds.md), but for two seeds that were not traced and have no test. |

## Privacy

| Exception | Verdict |
|---|---|
| SIP and audio are in clear text unless TLS and SRTP are set up. A digest does not sign its request. | **Open by default.** `require_encryption` closes it. TLS cannot be the default without a certificate, and many carriers take neither. |
| Without SRTP, a neighbour behind the same NAT can win a call's audio in a short window. | **Unavoidable** without a key: both send from one address. [The odds](../docs/internals/audio.md#whose-packets-an-anchor-takes) are calculated. |
| A stream left from an earlier call can be latched if its port has had four calls since, or if it outlives its server by four epochs or while the heir's quarter of the ports is full. | Not promised by the specification. It needs the same IP address, so chiefly one carrier, whose own stream takes the latch if it fits the SDP better. |
| After a planned move the old holder relays as last ordered, for up to 1 s. | No leak. A hold is confirmed only once the new holder has its order, which ends that. |
| A virtual machine that is paused with its clock sends for the rest of its lease. A packet in a shaper's queue leaves late. | **Unavoidable** on that machine, which has no sign that time has passed. The packets go to the call's own ends. |
| The archive, and the ledger's calls without SRTP keys, are not sealed: a member's disk shows who called whom. | [**Open.**](bugs/members-disk-shows-records-and-sound.md) Seal them as the provisioning is. That helps only while the secret is on another disk, so encrypt the disk. |
| A backup holds digest hashes and trunks' passwords. | **Closed.** It is encrypted unless the operator asks otherwise. |
| A phone's own realm is visible in its challenge. | **Unavoidable.** Digest needs the realm, and the imported hash fixes it. |
| A hidden caller's number is only in the trace, which is in one server's memory. | No leak, but a loss: a malicious caller cannot be named later without HEP. [Fixed](bugs/hidden-callers-number-is-lost.md) by a field for operators alone. |

## Where the manual narrows the specification

A second reading compared the manual of ca0c8924 with the specification, under any settings, and found these 24. A *choice* is a narrowing that buys something which the specification also asks for.

| | The manual allows | Verdict |
|---|---|---|
| N1 | With `fixed` addresses, a phone behind NAT or on a connection is lost unless it has a second flow. | [**Unavoidable**](reach-of-phones.md). Its NAT admits only the address that died. |
| N2 | With `fixed`, an end whose re-INVITE or REFER went to the lost address may lose its call. | **Unavoidable** for an end that takes neither `Replaces` nor REFER. No survivor can answer a request that it never saw. |
| N3 | The time to move an address comes on top of the 5 s. | **Unavoidable.** No server can shorten the network's time. |
| N4 | Every promise assumes spare processor time. | A starved cluster refuses new calls, and [kept the others](starved-clusters.md) with four fifths of the time that they need. Below that it is [**open**](bugs/starved-cluster-loses-calls.md). |
| N5 | A phone whose connection is not adopted learns of a hang-up late, and one that ignores ICMP is unheard for a while after an outage. | The first is **unavoidable**, since only the phone can connect. The second is [a bug](bugs/phone-unheard-after-outage.md). |
| N6 | A stock JsSIP page hangs up when its hold crosses a takeover. A transfer fails in an outage of 32 s. | The first is [fixed](bugs/stock-jssip-loses-crossed-hold.md). The second is [a choice between two errors](bugs/late-transfer-of-a-lenient-phone.md). |
| N7 | Two restarted members of three wait for the third. | **Unavoidable while P10 stands**, as above. |
| N8 | Some hung or cut-off servers are not replaced, and trials silence calls. | **Open**, as above. |
| N9 | A drain may exceed 200 ms with no idle core, towards a server that was just cut off, or behind a write with `fixed`. A stop gives up after 30 s. | The second is a fault of its own. The limit on a stop is a choice, so that a machine can shut down. The rest is **open**. |
| N10 | Drains of a site, and with browsers at full size, measured over 200 ms. | [A bug](bugs/large-sites-break-limits.md), and no exception. The lab now holds every drain to 200 ms. |
| N11 | An old holder relays audio for up to 1 s after a planned move, and a standby relays on a loan. | A choice. The first is what keeps a drain under 200 ms, and the second keeps audio from waiting for the store. Neither sends SIP. [Leases](../docs/internals/leases.md#loans-to-standbys) says what ends a loan. |
| N12 | Phones and carriers know no epochs, and a hook's late request can pull an address back. | **Unavoidable** with standard SIP, and with a cloud API that takes no fencing token. |
| N13 | A server seemed to send from addresses that were not its own as a majority thawed, and stale packets arrive in two large sites. | No exception. The first [were lawful loans](bugs/packets-as-a-majority-thaws.md), and the second is [an open bug](bugs/large-sites-break-limits.md). |
| N14 | A lease may grow to 640 ms, or four times its setting. | A choice. A lease that cannot grow makes a slow machine's calls fall silent at each lapse. The heir waits for the longer lease too. |
| N15 | A machine that is paused with its clock sends late, clocks must agree in rate, and a queued packet can leave late. | The first two are **unavoidable** for a lease. The third is so in a queue beyond the machine, and fixed for [SIP that waits for ARP](bugs/sip-waits-for-arp.md). |
| N16 | A connection can be reset with floating addresses too. | Capacity, more than one crash, or the choice of 4 s above. The reset of a healthy server's connections is [a bug](bugs/audit-findings-not-traced.md). |
| N17 | A call that is refused before admission has no record, and a transfer or pickup has one for each INVITE. | The first is judged above; a record for each failed authentication would let strangers fill the archive. The second is a definition, and no leg is in two records. |
| N18 | A force can lose a record or give a second one, and a webhook can get records again. | **Unavoidable.** The first write was only on lost disks, and a sender cannot know of a delivery whose answer was lost. Copies share an id. |
| N19 | A bill is right only within its doubt, and two cases have none. | **Unavoidable** where no witness survived. **Open** where quicker probes would narrow it: a vanished silent end, and a stall under 1.2 s. |
| N20 | 503 is also for overload, full archives and a slow store. | **Unavoidable** past capacity, as above. |
| N21 | Confirmed writes can be lost with two old disks, a force, or a sole founder's image. | As above. |
| N22 | CSeq and the SDP version jump, carriers are paced only on request, and a local phone may be probed. | A choice. An heir cannot know the last number that was used unless each is saved before it is sent. A carrier's limit cannot be known unless it is given. |
| N23 | Phones on connections register again if four servers are lost, and a few bystanders may in a boot storm. | The first is more than the one crash that is promised. The second is **open**, with N4. |
| N24 | Several scenarios fail at full size. | Bugs, and no exception. [Performance](../docs/performance.md#the-other-scenarios) has the runs. |

A recording also loses sound if the members take none for 10 s. That is [fixed](bugs/sounds-stop-loses-waiting-sound.md).

## Not under default settings

These need a choice by the operator, so only the last table judges them: `fixed` addresses, which [must lose](reach-of-phones.md) the calls of phones behind NAT; a hook's delay and its late requests; `kernel_gate: optional`; HEP, which is not encrypted; and `sslmode=disable`.
`stayline cluster up` sets the gate to `optional`, and is for one machine only.
