# Strangers' BYEs during a takeover lost saved calls

**Found by** a stress run, in which one address sent 30,000 BYEs a second for unknown calls while a site was lost. Three runs of three lost saved calls. With OPTIONS at the same rate the run passed.

**Cause.** Any tag of 24 hexadecimal digits and a dash passed for ours. Each such message cost two reads of the ledger and one of the router's 8,192 lookups. An election makes reads slow, so the table filled, and the router dropped the messages of calls that were between owners. Nobody repeats a message on TLS, so the phone hung up 32 s later.

**The kind.** A stranger took a place that a saved call needed. Reading for that found six more such places.

| Place | What filled it | Now |
|---|---|---|
| The router's lookups | Any request or response with such a tag, any CANCEL, and any INVITE with a stale nonce | Strangers have 4,096 places, and one source 1,024. New calls have 8,192. Calls' messages have the rest of 131,072. |
| The read for a transfer's taker | The same | It counts in the same share. |
| What a server keeps while it has no lease | The same | The same shares |
| The call loop's queue | Any request with a To tag, and any response | Strangers are dropped once 12,500 wait, or 6,250 of one source. |
| The queue of outgoing datagrams, and the orders that wait for a holder | The answers to all those | They get a quarter. |
| The open INVITEs for which a drain waits | A 491 with such a tag | A stranger's is not noted. |

**Fix.** A tag ends in 32 bits of a keyed hash of its call's id. A message is a stranger's if it has no such tag and no credentials, and the server has not heard of its call.

**Other ways.**

- *Refusing every tag without a proof* needs no shares, and spares the ledger. But calls outlast an upgrade, and a CANCEL has no tag, so the shares are needed anyway. With them an older build's call is served as before, unless its own source floods.
- *A proof inside the call's id* keeps the tag short. But two builds would then give one INVITE two ids, and so two calls.
- *Shares by source alone* fail against forged sources, and against a flood that forges the carrier's.

The proof needs no level. A build of level 3 reads a tag only up to its first dash, and otherwise stores and compares it whole.

**Runs.** Each is one run of `stress-flood-loss` on ten cores of a busy machine. Here the store had a leader again so soon that 30,000 a second did not show the bug, so the flood was doubled.

| Flood to each of two servers | b9838188 | With the fix |
|---|---|---|
| 30,000 BYEs a second | Passes; 99% of set-ups within 482 ms | Passes; 332 ms |
| 60,000 asked for | Loses a saved call, with about 26,000 a second sent; 1,262 ms | Passes, with about 54,000 sent; 306 ms |
| 30,000 of BYE, INVITE, CANCEL, INFO, ACK, REFER and 200 | Not run | Passes; 351 ms |

On four cores, which sent about 21,000 BYEs a second, both builds passed. The mixed flood's run there was void, since the lab ran 1.3 s late.

**Test.** `TestStrangersCostNoCallItsMessage` and `test/repro/strangers-fill-the-routers-table`.
