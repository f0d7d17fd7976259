# Leads that were left beside the fixes of level 3

None of these has a script. "Read" means that a tester or a fixer saw it in the code, and did not run it.

| Part | Lead | Evidence |
|---|---|---|
| Starved clusters | With a load of 180 on 32 cores, five tests of upgrades failed for gaps in drains or a false takeover, and one of them lost 18 calls. | One run, not traced |
| Reach | After a dark office, a real cut was not relieved in 30 s. A carrier that stopped answering OPTIONS drained the servers that had no phones. | Once each, before the last fixes to reach |
| Reach | A crash's heir that is cut off from its phones alone keeps the address if a carrier answers. A trunk stays if only its carrier's path is cut. | Read |
| Drains | A hung hook on the heir gave 28 s of silence. `drain --site` skips a fenced server. | Once; read |
| Bills | Drain seed 91000942 is 1.15 s short. | Repeats |
| Sound | An old image that runs alone for over an hour still expires sound. A message that ends before its server notices a cut counts as heard. Sealing does not compare with what was stored. | Read |
| Call-backs | A customer may be called twice after a 183 without SDP. A carrier's lasting 403 may have one offered for 24 hours. | Read |
| Emergency calls | A queue accepts as an agent the tenant's own number that leads to a panic group. | Read |
| Rooms | Orders to a new room can reach a deleted room's parties. `dial_extensions` may reach a room through a phone's forward. | Read |
| Queues | A new queue inherits a deleted one's counts. A supervisor is dropped in an attended transfer. A caller with only G.729 is cleared when an agent with G.711 answers. | Read |
| API | A tenant past the limit of 8 MiB got 422 for removing a mailbox. | Once each |
| Keys | Chromium advances a long key's timestamp by 66,240, so it may count twice across a takeover. | Read |
| Scripts | `operator-rollback-refuses-config` says BUG because a new cluster starts at the highest level, which c33e5c9 cannot read. It no longer reaches its own check. | One run |
