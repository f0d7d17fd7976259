# Attempts at the older faults of tenants' privacy

| Fault | What was run | Result |
|---|---|---|
| A feature server asserts any number, and good tokens fail. | New tests | Fixed: [the first](bugs/signed-feature-server-asserts-any-number.md) and [the second](bugs/signed-good-tokens-fail.md). |
| A backup is not encrypted. | `TestAnEncryptedBackupIsRestoredByItsPassphraseAlone` | Partly fixed. `--passphrase-file` encrypts it with age, and the manual's command has it. The bare command cannot encrypt: its file must open with nothing else after every machine is lost, so it opens for anybody. The test cannot run without the option, so it was not seen to fail. |
| An import lifts a phone's limits, and premium numbers are open. | New tests | [Fixed](bugs/operator-import-lifts-phones-limits.md). |
| A deleted tenant's calls count against its namesake's `max_calls`, and may hear its prompts. | New tests | [Fixed](bugs/namesake-shares-lines-and-prompts.md). |
| A port is used again within 10 s of a kill, and an old stream can be latched. | Three new tests. The run that saw 3.6 s was not repeated. | [Fixed](bugs/unknown-leftover-stream-latched.md). A port that rests is still used once no other is free. |
| A neighbour behind the same NAT wins a call's audio. | A test that is expected to fail | [Open](bugs/neighbour-wins-audio.md). Before the first packet, swapping the phone and the neighbour changes nothing that the server can see, so no rule is right in both cases without a key. |
| A UDP phone on another's NAT port gets its calls. | New tests and a script | [Fixed](bugs/unregistered-phone-gets-anothers-calls.md) for a phone that shows another private address, and [open](bugs/silent-phone-on-anothers-nat-port.md) for one that shows none. |
| A route's prefix lacks its plus, such as `1212`. | A new test | [Fixed](bugs/longer-prefix-without-plus-accepted.md). |
| A member's disk holds records and sound unsealed. | A script that is expected to fail | [Open](bugs/members-disk-shows-records-and-sound.md). No fix exists while the secret is on the same disk. |
| A hidden caller's number is not kept for the operator. | New tests | [Fixed](bugs/hidden-callers-number-is-lost.md). |
| A paused party in a room takes all other voices out of recordings. | Nothing | Open, and not attempted. |
| A number's PUT tells which exist, `?conditional=banana` passes, large things break a change of the secret, and a tenant's provisioning, refused work and `q` have no bounds. | The tests of both packages, and reading | Fixed earlier. A change still does not stop with its request, but its lists have limits. |
| Tags, tokens, empty secrets, slow webhooks, forwards, shares, queues' counts, rooms and previews | New tests | Fixed, each with its page in bugs/. |
| A carrier's new call gets 503 as an outage ends. | A new test, and one that is expected to fail | [Fixed for an INVITE with a Date, and open without one](bugs/undated-call-refused-after-outage.md). |
