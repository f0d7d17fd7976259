# The exceptions that can lose a call, a record or privacy

Every exception and "do not" in the manual was reread. This entry lists those that can do such harm under the settings that `stayline init --addresses` gives: ARP, the kernel's gate and the default lease.
Each is either *unavoidable*, with the reason, or *open*, with what would close it. A costly remedy does not make a fault unavoidable. This is a model's reading of the manual; none of the remedies was built or measured.

## Calls

| Exception | Verdict |
|---|---|
| Without a majority of the root no audio flows, and calls whose ends give up are lost. | **Unavoidable while P3 and P4 stand.** A server cannot tell a dead majority from one that has replaced it. A system that allowed two senders could keep the audio. |
| A call that rings on a lost server gets 503. | **Open.** Both INVITEs are saved at admission, and a transfer's target already rings on through a takeover. The heir would repeat the INVITE, and take the callee's repeated response. |
| An emergency call that rings on a lost server is dropped in the same way. | **Open**, and the worst case of the last row. The caller must dial again. |
| A ringing call gets 503 after an outage of over 28 s. | **Unavoidable** if it had no response, since its INVITE times out at 32 s. **Open** for one that had, whose caller may still wait; asking the caller would close it. |
| New calls get 503 in overload, past `max_calls`, or while the store cannot write. | **Unavoidable** past the machines' capacity. A call that the store has not admitted could only be carried without its record and its limits. |
| An emergency call waits while the store cannot write, though its server has a lease. | **Ruled out by the specification.** A call that is sent on unsaved can have two owners, or no record: [the proof](bugs/emergency-call-needs-the-store.md). |
| A member that restarts without a majority waits for all the others, so two of three are not enough. | **Unavoidable while P10 stands.** Nothing on an old disk shows that it is old. |
| A TCP or TLS connection is reset if its server and [all three backups](bugs/phones-holder-and-backup-lost.md) die together. Its phone cannot be called until it reconnects, which took baresip up to 383 s. | **Not promised**: the specification covers one crash. Backups are chosen without regard to racks, so one power cut of four servers can do this. |
| The same at the heir's limit on connections. | That is capacity. |
| A drain resets a connection in its handshake, and after 20 s or 30 s drops calls that still ring on one that cannot move. | **Open.** It closes with the rows on ringing calls. |
| A server that is cut off from its phones is not replaced if none of its ends answers OPTIONS. | **Open.** Servers could probe each other's service addresses by way of the phones' router. |
| Such a server gets its addresses back untested, and its calls are silent again for about 3 s if it is still cut off. | **Open.** A spare address from which to probe would close it. |
| A fault that over a third of the servers share replaces nobody, and a hung server waits if another asked within 30 s. | **Unavoidable** if all share it. **Open** otherwise, since the limits are fixed and do not look at the room that the others have. |
| A request that the old owner had written on a connection can arrive after the claim, if its end cannot be reached for 1 s. | **Open**, as [a known issue](bugs/old-request-reaches-an-end-late.md). A longer wait leaves the other end's hang-up unanswered, and a reset breaks P5. The lab counts it as a failure. |
| A carrier with a limit on re-INVITEs is paced only if the trunk says so. | No call is lost, since a refusal leaves the call up where addresses move. |
| A tenant with no number sends its extension to the emergency service. | **Unavoidable**, since there is no number to give. Provisioning and `doctor` warn. |
| A cluster of 100 servers does not pass, and some seeds of the simulation fail. | **Open.** [Performance](../docs/performance.md) and [the bills' entry](billed-length.md#still-open) have the cases. |

## Records and bills

| Exception | Verdict |
|---|---|
| A call that is refused before it is admitted has no record. | **Unavoidable** while the store cannot write, or takes fewer writes than INVITEs come. No billable time is lost. See [N19](narrowed-promises-bills.md). |
| An end hangs up in a fault, and no surviving anchor heard it. The bill is short by up to the fault's length. | **Unavoidable** where no running server got any packet of that end. |
| The owner and the caller's anchor are lost within one write of the ACK. | **Unavoidable.** The ACK is saved at once. |
| A lost 200 or BYE shifts a bill by its repeat. | **Unavoidable.** A copy carries no time of first sending. |
| A silent end that goes without a BYE is billed up to 30 s short. It is billed up to 32 s long if a fault follows after which no BYE could have come. | Some error is **unavoidable**, since only a probe finds it. The long bill is [**open**](bugs/vanished-end-on-a-connection-billed-to-a-fault.md). |
| An end hangs up as its owner is lost just after an outage, or just after it first muted. | **Unavoidable.** The first is one write long. In the second nothing tells a mute from a hang-up. |
| A call is billed for an outage that it lived through in silence. | A choice. `silent_ms` lets the operator take it off. |
| Packet counts leave out the last 5 s. | **Open**, and no part of the bill. A last report would close it. |
| `members force --accept-loss` loses the last writes. So does the loss of the ledger's files on every member. | **Unavoidable.** They were only on the lost disks. |
| Two old disks at once, or a disk that drops what it synced, can lose writes. | **Unavoidable** with three members, since no copy is left. |
| Past 10,000 refused records, or 384 MiB of unarchived ones, records wait or ordinary calls are refused. | No record is lost, and emergency calls have a reserve. |
| A sole founder whose whole machine goes back confirms what is later set aside. | **Unavoidable** while a cluster of one may restart by itself, and [marked as open](bugs/store-sole-founder-goes-back-whole.md). |
| A few drain seeds give a bill that is 1 to 2.2 s short. | [Fixed, but for two that are **open**.](bugs/short-bills-in-drain-seeds.md) |

## Privacy

| Exception | Verdict |
|---|---|
| SIP and audio are in clear text unless TLS and SRTP are set up. A digest does not sign its request. | **Open by default.** `require_encryption` closes it. TLS cannot be the default without a certificate, and many carriers take neither. |
| Without SRTP, a neighbour behind the same NAT can win a call's audio in a short window. | **Unavoidable** without a key: both send from one address. [The odds](../docs/internals/audio.md#whose-packets-an-anchor-takes) are calculated. |
| A stream left from an earlier call can be latched if its port has had four calls since, or if it outlives its server by four epochs or while the heir's quarter of the ports is full. | Not promised by the specification. It needs the same IP address, so chiefly one carrier, whose own stream takes the latch if it fits the SDP better. |
| After a move, up to 5 minutes of a talking end's SRTP can be replayed once from its own IP address, until it next sends. | **Open**, as [a bug](bugs/srtp-replay-of-a-talking-end.md). Nothing is decrypted. |
| After a planned move the old holder relays as last ordered, for up to 1 s. | No leak. A hold is confirmed only once the new holder has its order, which ends that. |
| A virtual machine that is paused with its clock sends for the rest of its lease. A packet in a shaper's queue leaves late. | **Unavoidable** on that machine, which has no sign that time has passed. The packets go to the call's own ends. |
| The archive, and the ledger's calls without SRTP keys, are not sealed: a member's disk shows who called whom. | **Open.** Seal them as the provisioning is. That helps only while the secret is on another disk, so encrypt the disk. |
| A backup holds digest hashes and trunks' passwords unencrypted, in a file that only its owner can read. | **Open.** It should take a passphrase. |
| A phone's own realm is visible in its challenge. | **Unavoidable.** Digest needs the realm, and the imported hash fixes it. |
| A hidden caller's number is only in the trace, which is in one server's memory. | No leak, but a loss: a malicious caller cannot be named later without HEP. **Open.** A field for operators alone would close it. |

## Not under default settings

These need a choice by the operator, so they are not judged here: `fixed` addresses, which [must lose](reach-of-phones.md) the calls of phones behind NAT; a hook's delay and its late requests; `kernel_gate: optional`; HEP, which is not encrypted; and `sslmode=disable`.
`stayline cluster up` sets the gate to `optional`, and is for one machine only.
