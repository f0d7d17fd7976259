# Standbys that stay when another server goes

## Problem

Standbys were dealt in turn among the servers that were there. When one of 36 servers in two sites went, most of the 144 addresses changed a standby. Each change is a new copy and a write that every node reads, just after a takeover.

## Options

| | Changes | Evenness |
|---|---|---|
| A deal among live servers | Nearly all | Exact |
| Rendezvous hashing | Only the lost server's | With four addresses a server, one was the near standby of 11 among 100 servers. After a site's loss the fullest survivor sets the silence. |
| Keep the recorded standby up to a limit | Only the lost server's | Good, but each holder's choice depends on records that the others are changing. Not built. |
| **A deal among seats, and hashing for an empty seat** | Only the lost server's | Exact for a site's loss |

A seat is a server's name. It outlasts the server, because the addresses that it brought still name it as their home. A server's addresses take the seats after its own, so it has four near and four far partners in a cluster of any size.
An address whose seat is empty, or in its holder's rack, is hashed to a seat that its server's other addresses do not use.

Sites of up to four servers keep the plain deal, and so do those with a third of their seats empty. Hashing is far from even there.

| The most addresses that change for one lost server | Before | After |
|---|---|---|
| 12 servers, 48 addresses | 44 | 12 |
| 36 servers, 144 addresses | 144 | 12 |
| The same with three racks a site | 124 | 14 |
| 100 servers in five racks a site, 400 addresses | 210 | 13 |

Every change that is left is of an address that the lost server held or stood by for. In each layout a lost site still gives every survivor exactly four addresses, and a lost server gives no heir more than one.

We expected to need a level. But only the holder chooses, and all others read its record, so old and new builds can run side by side. The three backups of connections were already chosen by rendezvous hashing, and have not changed.

## What is left

A server that joins under a new name adds a seat, and one that brought no address takes its seat with it. Either changes the far standbys as before. Standbys, backups and the far witness are still chosen apart.
