# Tokens have scopes, and hearing is one of them

**The problem.** The manual gave wallboards and Prometheus a read-only token. A model that tried the product as a provider would downloaded a recording and a voice message with each, and no node logged it. A wallboard's token sits in the address bar of a screen on a wall.

| Option | Verdict |
|---|---|
| Only take sound from read-only tokens | Not enough. The screen's token would still list every call record and phone. |
| A scope for each of the API's resources | Over twenty names, and a wallboard would need four of them. |
| Five scopes that name uses: `metrics`, `wallboard`, `listen`, `read` and `write` | Chosen. An operation that names no scope needs `read` or `write` by its method, so a new one is closed to the narrow scopes. |
| No token hears unless it names `listen` | Rejected. It breaks the manual's own example of a tenant's program that fetches recordings, and protects little, since a token that writes can set a mailbox's PIN. `--scope write` is there for whoever wants it. |

Read-only tokens that exist lose the sound at the upgrade, since those are the ones on the walls. A token with scopes needs level 4, because a node of level 3 would not see the field and would let it read everything.

**The log.** Writes are logged after their answer, with the status. That would let a download that is held open, or whose node is killed, go unlogged, so a request for sound is logged before. The line bypasses `--log-level`.

**A trap.** An empty list of scopes, as from a variable that is not set, would have meant every right. It is refused.

**Tests.** `TestANarrowScopeReachesNothingElse` tries every method on every path. `TestHearingIsARightOfItsOwnAndIsLogged` fails if a read-only token may listen.
