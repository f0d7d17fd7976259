# Attempts at the faults of leases, addresses and sites

| Fault | What was done | Result |
|---|---|---|
| SIP waits for ARP | A test on the kernel. The audit's seed was not repeated. | [Fixed](bugs/sip-waits-for-arp.md) |
| A starved cluster loses calls | 25 runs on two cores, most with patient ends | Five causes are fixed, and it stays [open](bugs/starved-cluster-loses-calls.md) |
| A crowded `boot-storm` missed 62 records, and others lost calls | Four servers, 12,000 phones and 400 calls on two cores with 8 busy loops, once with a8319ee8 and once with the fixes for starvation | Neither missed a record. a8319ee8 lost three calls to ends' timers, two of them on an address whose heir took 13 s to answer its connections. The run with the fixes lost none. They had four and three wrong bills, and the lab ran 25 s late or more. |
| A starved drain of `harborline`, seed 280501, lost a call | That seed with five servers, 4,000 phones and 300 calls on two cores with 24 busy loops, once with the fix for standbys and once with all | No call or record was lost. They had three and two wrong bills, and the lab ran 37 s late or more. The first loss stays untraced. |
| Under overload, a resume without SDP stayed on hold for 5.02 s after a crash | Two runs with three kills each: 150 calls, eight holds a call-minute and late offers at every end, on two cores with 12 and with 40 busy loops | It did not happen. With 40 loops, a call that was answered 3 s before a kill began with 7.8 s of silence, while its server's loop ran up to 4 s late. Both runs had the fix for [a starved standby](bugs/starved-standby-does-nothing-else.md). |
| Resets after a long outage, and hints that do nothing for a busy connection | The audit, with `ss` on the phones' side | [Fixed](bugs/phone-whose-last-ack-was-lost-ignores-hints.md). [Other findings](bugs/long-outage-in-two-sites.md) stay open. |
| A drain during a cut | Eight runs of its scenario | [Fixed](bugs/drain-during-cut-between-sites.md) |
| A phone that gets no ICMP is unheard | Read | [Open](bugs/phone-unheard-after-outage.md); no further way was found |
| Resets after a backup's blip | Not run | [Open](bugs/audit-findings-not-traced.md) |
| A crash's heir is cut off from its phones alone | The virtual clock | [Fixed](bugs/heir-cut-from-phones-keeps-address.md) for addresses with phones on UDP |
| Only a carrier's way is cut | The virtual clock | [Fixed](bugs/trunk-stays-with-server-cut-from-carrier.md) |
| A real cut after a dark office | `TestACutAfterAllEndsWereLostIsRelieved`: 18 stories with one call, and no real servers | It did not happen. |
| A server that was cut off is tried with live calls | A shorter trial | [Open](bugs/cut-off-server-is-tried-with-live-calls.md) |
| A cut from a few ends that ignore OPTIONS | A threshold of one end | [Open](bugs/cut-from-few-deaf-ends-goes-unnoticed.md) |
| A shared fault or a second hang replaces nobody | Two looser limits | [Open](bugs/shared-fault-replaces-nobody.md) |
| A crash resets a phone that is out of reach | A longer limit, and no reset for replies or during an adoption | [Open](bugs/crash-resets-phone-out-of-reach.md) for a request |
| An early announcement that no fence follows | Leaving it out | [Fixed](bugs/early-announcement-without-a-fence.md) |
| A slow reader loses its queued messages in a drain | A longer wait, and then the queue in the last mark | [Fixed](bugs/slow-reader-loses-messages-in-drain.md) |
| Menus' and groups' bills after a long outage | The audit's history, and two more runs | [The audit was wrong](bugs/long-outage-in-two-sites.md#the-bills-traced) |
| Old INVITEs ring after two outages | The logs, and a test of the rule | [Fixed](bugs/old-invite-rings-after-two-outages.md) |
| Two re-INVITEs after paired kills | The logs of the first pair | No bug there. The second victim had taken over the first one's calls 0.4 s before, so there were two takeovers, and the checker counted both against one kill. |
| A silent carrier drains servers without phones | Read. Such a server has nobody else to ask, so it cannot tell that from a cut. | Not attempted |
| A hung hook costs 28 s | Read. That is the default of 25 s for a move and 3.5 s more, and a slow cloud looks the same. `move_time` shortens it. | Unchanged |
| `drain --site` skips a fenced server | Its script | [Fixed](bugs/operator-site-drain-skips-unreachable-server.md) |
| Calls between two subnets stay silent | A test of the rule | [Fixed](bugs/unnamed-subnets-have-no-way-round.md) for sites without names. Lossy links and clusters whose members all run servers were not attempted. |
| No server has an IPv6 session | Read. `strandedFamily` already keeps them fit. | The drain and `status` are [fixed](bugs/bgp-family-without-session-in-drain-and-status.md) |
| An office on IPv6 counts as many hosts | The virtual clock | [Fixed](bugs/ipv6-office-counts-as-many-hosts.md) |
| A false `address_removed` | A test on the kernel | [Fixed](bugs/expired-address-blamed-on-another-program.md) |
| Missing re-INVITEs with slow moves | Traced, and one fix tried | [Open](bugs/heir-paces-reinvites-too-slowly.md) |
| A drain between subnets waits for no ringing call | Read | `wouldCut` already asks `Leaving` |
| `stranded`, `mayGoUnheard`, `watchUnsaved` and the lamps' interval ask only whether an address is fixed | Read; they still do | Not attempted |

These were not reached: a lone server beyond a cut that is fenced again and again; the collapse of a hundred servers; supervisors' gaps in a drain; the gaps and stale packets of large sites' drains; lamps around a site's loss; an address that changes its home; a false fence with `fixed`; and BGP after a majority's freeze.
