# IPv6 service addresses

**Problem.** Mobiles are on IPv6. Such an address must be fenced, moved and adopted like any other, and calls on IPv4 should not pay for it.

## The gate

Each rule that reads an IP header now exists for both families. Linux sends a neighbour advertisement from the address that it advertises, so the rule for sources covers discovery too.
With that rule taken out, the test hears a machine without a lease answer.

Some old rules read IPv4's offsets in every packet. The shortcut for UDP took byte 9 for the protocol, which in IPv6 is the source's second byte. Every segment from 2a11::/16 would have skipped the rule
for resets. The tests use fd11::, and a killed holder's connection is lost there if the check of the version is removed.

## Audio

| Option | Verdict |
|---|---|
| The sockets engine for IPv6, beside the ring | Not built. Only a ring can stand by for an address that it does not hold, so IPv6 would have had the longer silence. |
| IPv6 in the ring | Chosen. The next hop's key grew from 8 to 32 bytes: 40.4 to 40.8 ns became 48.4 to 50.4 ns a look-up, in a map of 8,000 flows timed alone on a busy machine. A packet costs about 6 µs. |
| 16-byte addresses in every entry between servers | Not built: 24 bytes more in about 200, and older builds could not read it. Only entries with IPv6 are wide. |

## Fragments

No router fragments IPv6. Some paths drop the ICMP that would tell us to, and others drop fragments, so neither "always whole" nor "always 1,280" reaches everybody. Copies of a large message alternate.

The first try set `IPV6_MTU` around the send. In the test, whose path drops packets over 1,280 bytes, that copy was lost too. The fragments are now made by us, and go through the raw socket.

## Families

- An address has no label in IPv6, so a leftover one is known by its flags and its short lifetime. It is deprecated, since a /128 alone does not keep the kernel from choosing it as a source.
- A trunk keeps to one family, and prefers IPv4, because carriers admit us by address. One lookup for both would return only AAAA when the query for A fails, and so move the trunk. They are asked apart.
- BGP uses a session for each family. IPv6 routes over the IPv4 session would need a next hop to be configured, and would stay up while IPv6 on the link is broken.

## Runs

`small-wss-and-ipv6`, with 30% of each, on 3 cores of a machine whose load was about 50. Every run passed, and no phone reconnected.

| Mode | Worst silence in the loss, ms | Worst gap in the drain, ms |
|---|---|---|
| Neighbour discovery, four runs | 78, 68, 71, 99 | 105, 40, 50, 44 |
| BIRD | 82 | 31 |
| FRR | 129 | 36 |
| Without WebSocket and IPv6, by ARP | 70 | 37 |

The gap of 105 ms lost no packet, hit ends on IPv4 too, and came 0.3 s into the drain, when the addresses leave the interface. It did not come again, and its cause is not known.

With the router's IPv6 sessions left out, calls on IPv4 outlived the loss (106 ms). But every server counted as unfit, so nothing was lent and the drain was refused.

A server now publishes the family for which it has no session, and an address whose family every server lacks is no fault of its holder. In the same run the lease was then lent after 80 ms,
the worst silence was 130 ms, and the drain left a gap of 60 ms (one run, with BIRD, on a crowded machine; its verdict is void, since the phones on IPv6 cannot register). Two other rules were weighed and not built:

- A standing between steady and unfit. Whether such a server relieves another would depend on the other's standing, in the plan, the drain and the API.
- A server excuses itself when all are unfit, with nothing new published. The first to do so looks fit, and is given every IPv6 address. It would also keep them when another server's session came up.

The scenario first failed by its own fault: it drained and stopped a second member of three while the first was still lost.
