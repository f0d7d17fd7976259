# How long a record waits for a phone that cannot be reached

## Problem

After the loss of a site with fixed addresses and 30,000 calls, 85 records were missing 70 s later. A phone that has lost its way to the cluster stays in its call for 2 minutes. The question was whether calls wait that long for a phone that could be asked.

## Runs

`sites-fixed` with four servers, 800 calls and 3,000 phones. Two fifths of the calls hang up in the 2 s after the site's loss. Each is one run.

| Phones | Calls that were up at the loss | Without a record at the end |
|---|---|---|
| As in the scenario: no NAT, and each phone on TLS has a second flow | Not counted | 0 |
| Half behind NAT and 30% with a second flow: a phone that left registered again in time | 31 | 0 |
| The same run: none did | 776 | 126 |

## Decision

Nothing was changed. A phone that can be asked, by its other flow or after its new registration, is asked, and its call gets its record. We read 14 of the 126, and each had a phone whose way had died with the site and that had not come back.
Such a phone may still be in its call, so clearing it sooner would lose calls to gain earlier records.

The large run's phones all had a second flow or no NAT. Its records were most likely missing for [its backlog](bugs/stress-takeover-feeds-its-own-backlog.md), which only another large run can confirm.
