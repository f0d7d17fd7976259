# A review of adoption

A model that had written none of it read `sip/tlsrecord`, `sip/marks` and adoption in `sip/transport`. The property at stake is that no record number ever protects two
different texts. [The design](adopting-connections.md) has its own entry.

It had open RFC 8446 §4.6.3, §5, §5.1, §5.5, §6 and §6.1, §5.3 as a quotation in another project, and RFC 5246 §6.2.3.3, §6.3 and §7.2.1, in a copy with a Japanese translation between
the paragraphs. The key schedule (RFC 8446 §7), padding (§5.2, §5.4) and the nonces of RFC 5288 and RFC 7905 were not held against their texts. The tests against `crypto/tls` cover those.

## Faults

| Fault | How it came about | Now |
|---|---|---|
| **An heir could be given marks whose record numbers had been used.** | A replica was named by address, epoch, backup and serial. An address that is retired and brought back begins at epoch 1 again, and hashing gives it the same backup. The backup answered with the older of two replicas of one name, and the lower epoch had also stopped that one from expiring. | The name includes the holder. A replica expires once the view shows any other holder or epoch. Retiring an address deletes its entry. |
| **An inherited address could stay without a backup, and its phones hung when a second server died.** | An heir that a fence names holds the address before the store shows it. If its backup was filled before that write had committed, it took the address for lost and stopped looking after the backup, but still waited for it. Each of the two features was right alone. | It names its backup under the lost holder's entry too. |
| A node in the fixed mode kept no marks, even for a floating address that a drain handed to it. | That was harmless while marks were good for one epoch only. It no longer is. | Marks go by the address. This has no test: it needs a cluster of mixed modes. |
| Keys could reach a disk through swap or a core dump. | The service's unit allowed both. | It allows neither. A node that is started otherwise has no such protection. |

The first two were each reproduced by a test in `marks_test.go` before they were mended.

## What held

- The writer seals, marks and only then writes. A mark for input that falls between sealing and marking has the old number and lacks the record, which is consistent.
- A connection that has had a mark never writes without one, since it never stops being kept.
- A server never holds one epoch twice, and it stops sending before it writes a drain's move. So a backup that is fenced late frees no write of the old holder.
- A holder that goes on without a fenced backup has seen that fence before its own. Its heir's view therefore shows it too.
- A new backup is named only when it is full, and both confirm until then. A connection that has both a parcel and a mark goes on once.
- A holder confirms nothing until the store's entry is its own. Until then it sends only the bytes of the marks or parcels that it was given.
- Nonces, additional data, the order of the key block, KeyUpdate and its alignment, the limit for AES-GCM and the handling of alerts agree with the sections above.

## Where it departs from the RFCs

- No alert is ever sent: no `close_notify` (RFC 8446 §6.1, RFC 5246 §7.2.1), and no `bad_record_mac`. The connection is reset. SIP frames its own messages, so a truncation shows.
- A record's version must begin with 3, though RFC 8446 §5.1 says to ignore that field.
- If the holder dies between sealing its answer to a KeyUpdate and marking it, the heir may never send that answer (§4.6.3). Both directions stay readable.

## Why a mark is slow at p99

`BenchmarkConfirm` puts 2,000 marks of 800 bytes at random times, 6 ms apart on average, over loopback.

| Machine | Median | p99 |
|---|---|---|
| 12 cores that nothing else uses, two runs | 0.29 and 0.42 ms | 0.64 and 0.87 ms |
| The same, while the collector marks a million objects every second | 0.39 and 0.43 ms | 0.90 and 1.04 ms |
| 20 cores at a load of over 200, one run | 0.39 ms | 5.7 ms |

So the code meets the aim of 1 ms when it has cores, and the collector adds little. On a busy machine the median stays and the tail grows, as in the full run. A mark wakes four
goroutines in turn, on two servers, and each wake may wait for a core. Writing from the caller's goroutine would save one of the four. That was not built, and the full run was not traced.

## Why a slow backup delays phones by more than a lease

`BenchmarkSlowBackup` stalls the backup of 2,500 connections, with a store that takes no time. The mark was confirmed after 118 ms at the median of ten runs, and 123 at worst.

The holder waits 80 ms before it looks for another backup. That was half a lease when the lease was 160 ms, and is now nearly three. The rest is timers that run late, a TLS handshake, and
40 batches of which each waits for the last. A real store adds a read and a write. Phones wait throughout, since the slow backup stays named until the new one is full.

A shorter patience would replace backups in every stall of a busy machine, and each replacement sends all marks again. A second backup that is always full would leave only the patience and the write, for twice the
traffic. Neither was built.
