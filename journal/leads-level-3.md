# Leads that were left beside the fixes of level 3

None of these has a script. "Read" means that a tester or a fixer saw it in the code, and did not run it.

| Part | Lead | Evidence |
|---|---|---|
| Starved clusters | With a load of about 200 on 32 cores, tests of upgrades failed for gaps in drains or a false takeover, and one of them lost 18 calls. Several clusters did not start in 30 s. | Several runs, not traced |
| Sites | The audit's seed 2803 with ten faults of sites broke P6, P7 and P12. Cuts of all uplinks for 31 s gave three wrong bills of legs and four wrong lamps. | Once each, on crowded cores |
| Trunks | An anchor that exists [does not move](bugs/trunks-takeover-anchors-carrier-at-missed-server.md) when its fixed address is cut from its carrier. A server that gives its only address up for a carrier stays on probation until it restarts. BYEs went unanswered after a TCP trunk's return, probably by the script's own fault. | Read; once |
| Bills | Three legs were billed 1.4 to 2 s off with no doubt, on slow disks. 1,426 further calls did not repeat that. | Once each |
| Probes | The one INFO that spares a phone its re-INVITE after a takeover still counts as proof that it is there. A held call is dropped after 16 s of 408s. | Read; once |
| Timers | Probes, session timers and a queue's longest wait do not yet wait for the messages that came before them in a stall. | Read |
| Sound | Two soaks that shared four cores with other clusters had missing and reordered packets. Both passed alone. | Once, not traced |
| Sound | A restarted leader may lift the limit on sound files until its first round of repairs. An archive that is unwritable from the start is named by `status`, but raises no `archive_failing`. | Read |
| Mailboxes | Putting a group's members in another order keeps its closed mailbox from reopening. | Read |
| Call-backs | A customer may be called twice after a 183 without SDP. A carrier's lasting 403 may have one offered for 24 hours. | Read |
| Browsers | After a crossed hold, a called Chromium's track stayed muted to WebAudio. | Once |
| API | A tenant past the limit of 8 MiB got 422 for removing a mailbox. A search does not find `hidden_from`. `doctor` exited with 1 just after a force. | Once each |
| The lab | Its judge of recordings does not know of a pause that an attended transfer brings along, and so failed `small-recordings` in an upgrade. | Once |
