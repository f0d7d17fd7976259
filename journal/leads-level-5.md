# Leads at level 5

Models that had written none of the code saw or read these while they tested c6a36477 and the fixes after it. None has a script, and none was traced unless it says so.

## Bills

- A carrier's call on TCP was billed 1.8 s short with no doubt while its claim waited for the ledger. A small script did not repeat it. The simulation has [one such cause](bugs/bills-mute-while-claim-waits-billed-short.md), which is fixed, but nothing shows that it was that call's.
- Three calls whose blind transfer was under way in a cut of every uplink were 5 to 6 s off by a load's judge, with no doubt. In the one that was read, the call ended with its transferor, as the manual says of a transfer that is not made.
- On crowded cores, a caller on TCP was billed 1.05 s too long, and in an audit a leg of 0 s was billed 501 ms.
- A silent end that ignores our BYE now gets a doubt of 41 s, where it had none.

## Clusters

- With a tie-breaker on a line of 2 Mbit/s, less than the load needs, the root's leader flapped and calls were silent for 12 s. A stall of the host came just before. At 6 Mbit/s the silence after a site's loss was 0.37 s, but claims waited 13 s.
- In a roll from c6a36477, one drain sent an old epoch's response late, and two carriers' legs got two re-INVITEs for one loss.
- With fixed addresses, a cut left silences of up to 8.4 s. The release was not run beside it.
- Under load, a cut of 11.7 s once reset both connections of a trunk on TCP, and four calls ended at 408. A small script did not repeat it.
- A draining server once sent two TCP packets from an address, 0.16 and 0.38 s after it had released that.
- On six busy cores, 1 and 2 of about 3,000 calls were lost in the 8 s after a fixed address was. After a mass hang-up on a busy loop, about 1,700 calls had no record 12 s later.
- In a cut of 45 s in one direction, with ringing calls, `cut_off` flapped and four connections were reset.
- A queue's longest wait, a parked call's return and a transfer's timers have not been tried in a cut. A takeover probably restarts the 10 minutes for which a call waits one out.
- A claim's answer could pass 256 MiB, and an unsaved emergency call's copy a link's frame of 256 KiB. Both were only read.
- At full size and with 1% loss, two saved calls of c6a36477 stayed silent until their ends hung up. That has not been run again.

## Recorded loads after the work on a site's loss

Each of these showed once or twice, with syncs of 0.4 to 1 s or on starved cores.

- A callee on TCP answered as a site was cut, and was taken for dead. Its leg of 14 s was billed nothing, with no doubt. By reading, `SettleCancel` gives none while our CANCEL is held and the leg has been told of no fault. Another call was 3.2 s short, and a consultation's leg of 2.1 s was billed nothing, both with no doubt.
- A caller that got 503 as its call's owner was lost can still get 100 and 180, and its callee rings until the heir has saved the end.
- A carrier's INFO went to a lost fixed address, timed out and ended its call. P1 excepts only a re-INVITE and a REFER.
- After a cut of every uplink, a carrier's TCP connection was reset, five of its calls got 408, and three ended when an INFO timed out.
- Two SRTP streams were unreadable for about 1.1 s, and one call was silent for 5.2 s.
- Two pick-ups got 503 and were recorded as 404.
- In a starved run, seven requests of an old epoch came up to 5.9 s late, and two servers briefly sent audio from one address. The proxy between the sites was probably starved too.
- Two INFOs came with an old epoch's CSeq, 2 and 4.6 s after the claim. They read as the heir's repeats of saved digits, and each digit arrived once.
- On crowded cores, two recordings had packets twice or out of order. `sound-soak 1 130 3 full-two slow` fails, since a refused recording's retry falls into a second time of full disks.

## Scripts after the work on a site's loss

The 111 scripts of `bills-*`, `drain-*`, `fence-*`, `sites-*` and `takeover-*` ran on 92a59ecb, three at a time on each four cores. Of these 104 said ok, and three showed their open bugs.
The other four were run again with four cores to themselves. None of their failures was traced, and 6d446954 was not run on shared cores.

| Script | On shared cores | Alone | 6d446954, alone |
|---|---|---|---|
| `sites-link-cut-silences-calls` | Four calls were silent for up to 7.7 s. It has [failed on few cores before](scripts-at-level-4.md). | 1.8 and 1.9 s | 1.9 s |
| `takeover-cut-from-phones-reinvites-twice` | One phone of 16 got two re-INVITEs. | ok twice | ok |
| `bills-call-from-before-upgrade-loses-its-bill` | A node had not returned after 60 s. | ok | |
| `fence-stop-beside-aside` | Its meter was late. | ok | |

## Calls and sound

- A message that still lacks sound has no field that says so. `TestAMessageThatBeginsInAStallOwnsToWhatItHasNoRoomFor` has a data race of its own.
- In a stall of over 26 s, digits by INFO between two parties are refused.
- With slow disks and a fault, a queue's `wait_ms` was up to 6.7 s too long.
- A gap of over 6 s in a takeover probably discards a greeting that is being recorded.
- A `keep_free_mb` that is meant for a large disk for sound also governs a small `data_dir`, where waiting sound would then stay in memory.
- A redirection can still reach a trunk that nothing names, though it may be one tenant's account for incoming calls. A 302's new number and `rn` are dropped.

## The API and the commands

- A tenant's first follower got no state of live calls while an operator already followed. A repeated transfer with a key got 404 once the tenant had left the call.
- A call that is written off as unreadable makes no `call.ended`.
- `invite` exits with 0 when its output cannot be written. A restore accepts an unencrypted file although it was given a passphrase.

## The web page

- A search for a queue's extension finds nothing under Live or Recordings.
- A call that is dialled while the phone is disconnected is never sent.
- A wallboard that is opened before the cluster has its majority stays on "Sign in".
- A 0 in a limit's box, or a share such as `70%`, is refused in the API's words, and no field is marked.
- The picker of a supervisor's agents drops an unknown name without a word if the next is typed at once.
