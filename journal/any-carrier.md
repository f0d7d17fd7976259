# Adapting a trunk to its carrier

Carriers ask for a technical prefix, a token in a header, an account in From, a name in Contact, certain codecs and a rate of calls. Without these a provider needs a proxy in front, and calls through that are not protected.

## The rate of calls

| Option | Result |
|---|---|
| An equal share for each server, as `reinvites_per_s` has | Not built. With a rate of 1 and 12 servers, a call would wait up to 12 s on an idle trunk. |
| A bucket at the holder of the trunk's address | Not built. A trunk with `address: any` has no such place, and the owner would need a message to fail over. |
| A count in the ledger for each second of the clock | Chosen. The save that admits a leg already returns counts, so it costs no further round trip and holds on all servers. |

Nine calls at once from three servers, at a rate of 3, arrived as 3, 3 and 3 a second. The count has two gaps. A call that the carrier refuses at once gives its place back within its second, and a carrier with a sliding window can see twice the rate across a second's end.

## Codecs

Every description that we send passes `Session.Describe`, so the trunk's list is applied there, and to a carrier's first offer. An offer with none of the listed codecs passes whole. Refusing it would need an exception for emergency calls and for T.38, and the other end refuses it anyway.

## Redirection

The Contact chooses only the trunk. Taking its number too would let a routing server send a call past the tenant's bars.

## Passed headers

They are stored with the caller's leg, not with the hunt, so that they reach whoever is rung after a menu, a transfer or a takeover. A phone's headers were at first kept only if a trunk of its first route listed them, which [lost them on the way](bugs/trunks-pass-headers-lost-on-the-way.md).

PATCH folded every key to lower case, and the page split its paths at dots. Both would have changed the names in `headers` and `weights`, the first maps in the directory.
