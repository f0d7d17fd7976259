# A trial of the manual

A model that had written none of the product played a new user at e73c741. It had the README, `docs/` and `--help`, and read code only after each stumble. It had read all of the pages first, which a real user would not have.

## The set-up

Each machine was a network namespace on one bridge, and the addresses moved by ARP. The phones were baresip, and the carrier was SIPp's built-in `uas` and `uac`.
There was no systemd, so the nodes ran as root with `--no-start`, `--config` and `stayline serve`. The package and its unit were not tried. Each step ran once, on a machine with a load of over 100.

| Step | Result |
|---|---|
| `init`, two `join`s, `import phones` | Worked as written. All three served 2 s after they started. |
| The README's `cluster up`, `import` and `records` | Worked as written. |
| A trunk, then a call out and a call in | Worked at the second attempt. |
| Link down and SIGKILL on the owner of a call | The call went on and gave one record of 13.89 s with one takeover. The phone had stayed for 14 s from dialling. Nobody listened to the audio. |
| Replace that member at another address | The documented way gave a working cluster that was left with a dead node. A way that no page described gave a clean one. |

## The takeover, as the page explains it

The account from `/v1/takeovers` could be read with [the page](../docs/internals/takeover.md) alone. The members had heard nothing for 104 ms when they reported the server. The fence came 11 ms later, and the server was quiet
and the audio reopened 8 ms after that. The claim followed 53 ms later. So the silence was about 123 ms and the spacing of packets. The lease had probably grown under the load; the account does not say.

## Stumbles

| Stumble | Mended by |
|---|---|
| The page on trunks showed only a trunk. The first call out got 404, since it also needs a route; a call in needs a number. | The page begins with a whole example and its test calls. |
| `status` showed the trunk as `up` while nothing listened at its host. | The page and the runbook say so. **The product still does it.** A carrier may ignore OPTIONS, so it cannot be `down`, but "has never answered" belongs under `PROBLEM`. |
| The runbook said to remove the dead member and invite another. `invite` refuses the dead server's name and addresses, which the phones and the carrier know. With new ones the dead server stays listed, and `doctor` said to start it. | The runbook has the steps that keep the name, as they were run for a member. `doctor` names that way too. **It still takes editing a file by hand**, and no command forgets a dead server. |
| A copied `node.yaml` was refused, because `members` still had the name at its old address. | The message was clear. The step is in the runbook. |
| `members remove s2` succeeded with the words "s2 is not a member", which are also its refusal. | It says "s2 is removed". |
| No page said how nodes are named, how to run them without the package, or that another `--config` moves the data directory. | Deployment says so. |
| The example for `/v1/takeovers` used a token that it had not made, and the page did not say which times add up to the silence. | Both are on the page. |
| A survivor without calls has the year 1 as `claimed_at`. | The page says so. |
| `lease_ns` was 160 ms beside an `unheard_ns` of 104 ms, which looks like a takeover within the lease. It is not the lost server's lease, but the survivor's setting or 160 ms if that is more. | **Not mended** at the time of the trial. |
| The web page counts the silence up to the claim, though the audio is back before it. | Monitoring says so. **Not mended** in the page at the time of the trial. |
| The log line `server fenced` had the key `incarnation` twice, with different values. | The second is `fenced_incarnation`. |

## Pages against the code

A script checked every link and anchor, and every test, path and metric that a page names. It found two dead anchors, one metric without a row and one test that exists only in the first release.
Reading found P3's limit of 4 s, which the code no longer has, the mutants' table from before the ledger, the judge's bound on a lengthened lease, and three scenarios without a row.
The main time limits of leases, takeovers, admission, the store and the backups of connections were held against their constants. Most other figures in the pages were **not**.
