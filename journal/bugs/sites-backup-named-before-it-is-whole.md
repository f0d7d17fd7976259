# A site's loss just after a move lost connections

**How it showed.** In two sites 70 ms apart, an address went home, and its site was lost 385 ms later. The heir adopted 74 of the address's 105 connections, and logged no reset.
The other phones did not ring until they had reconnected by themselves, which took up to a minute, and one call got no re-INVITE.

**Cause.** A new holder opens the link to its first backup while it fetches the last holder's marks. The link was up first, found nothing to be filled with, and so counted as full.
The holder had the store name it as soon as the last adopted mark was *queued*. A new connection between sites needs several round trips for those marks, and the write needs one, so the store named a replica that lacked connections in place of one that had them all.
The same could follow any takeover, if the heir was lost too. On one segment the marks arrive before the write has ended, which is why no run had met it.

**Fix.** A link is full only once its backup has confirmed every adopted mark. The write therefore follows the marks and no longer goes beside them, which costs the address's phones one more round trip or so after each move.

Keeping the last holder's roster as a fallback would save that. An heir would then have two rosters to choose from, and the older replicas are dropped after 20 s. It was not built.

**Test.** `TestTheStoreNamesNoBackupToWhichAdoptedMarksAreStillOnTheirWay`.
