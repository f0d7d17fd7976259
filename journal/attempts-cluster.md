# Attempts at the faults of leases, addresses and sites

| Fault | What was done | Result |
|---|---|---|
| SIP waits for ARP | A test on the kernel. The audit's seed was not repeated. | [Fixed](bugs/sip-waits-for-arp.md) |
| A starved cluster loses calls | Five runs on two cores, one with patient ends | [Open](bugs/starved-cluster-loses-calls.md) |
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

These were not reached: a lone server beyond a cut that is fenced again and again; the collapse of a hundred servers; the old boot storms' records and calls;supervisors' gaps in a drain; the gaps and stale packets of large sites' drains; lamps around a site's loss; an address that changes its home; a false fence with `fixed`; and BGP after a majority's freeze.
