# A page in which an office manages itself

## The problem

A tenant's token could change phones through the API, but the web page showed it only calls. An office manager needs forms, and there are eleven kinds of thing to edit.
The API also had no way to notice a stale edit. Two patches of different fields both survived, but of two people who each added a member to one group, the first silently lost.

## How the forms are made

| Option | Outcome |
|---|---|
| Forms generated from the OpenAPI schema | Not built. The schema has types, but no labels, order, help or defaults, and a destination, a sound and a period of opening hours are all strings in it. |
| A front-end library | Not built. `go build` must be the only build, so it would be a copied bundle, and the rest of the page would stay in another style. The forms keep one draft each and redraw only on a conflict, which leaves a library little to do. |
| Each kind as data, with one list and one form | Chosen. A type of field both shows and edits its value, so lists, conflicts and read-only tokens use the same descriptions. A test compares the forms' fields with the Go types, which is what the schema would have given. |

## Two people's edits

| What a write is conditional on | Outcome |
|---|---|
| The provisioning's version | Any tenant's change, or any phone's `*72`, would refuse everybody's open forms. |
| A version stored in each thing | It is a new stored field, so it would need a level, and would grow the usual phone's 55 bytes. |
| A hash of what GET shows | It misses a changed password or PIN. |
| A hash of the stored bytes | A read-only token could try all 10,000 four-digit PINs against it. |
| An HMAC of the stored bytes, keyed from the cluster's secret | Chosen. Nothing more is stored, and every node gives the same tag. |

The tag is checked against the very version that the write replaces, and again if that write is overtaken. Of six writers with one tag on three nodes, one succeeds.
It is checked after the token's rights, because a 412 would otherwise tell a tenant which extensions another has.

A bare "reload and try again" would throw the user's work away. So on a 412 the page reads the thing again and merges field by field. It saves by itself if no field was changed by both, and otherwise shows the other value and waits.
The same path makes it safe to save again after a node died without answering. The page sends a merge patch, so what its forms lack, such as `prompts`, stays.

A node of an earlier release ignores `If-Match`, and `stayline console` can send a save to one during an upgrade. Those nodes do refuse unknown query parameters, so the page adds `conditional=true`.

Two writes are not conditional. A mailbox's greeting is not in the provisioning, so the page asks before it replaces any. An import sets what its rows give, even if that has changed since its preview.

## Times

These are three runs in headless Chromium, with 60,000 phones of which 10,000 are in the tenant. The browser and three nodes shared three cores of a busy machine.
Each is from the action until the result is in the document, in milliseconds. A search includes the 120 ms for which the page waits for more typing.

| Action | Runs |
|---|---|
| Open the list of phones | 67, 74, 58 |
| Next page of 50 | 32, 29, 31 |
| Search for the last phone by name | 183, 174, 196 |
| Find a destination near the end by name | 179, 182, 181 |
| Open a phone | 119, 84, 85 |
| Save it | 81, 72, 64 |
| Open a queue of 5,000 agents | 384, 360, 278 |
| The further wait for all their names | 321, 301, 241 |
| Search all 60,000 through the API, with no match | 109, 154, 112 |
| Preview, and then import, the 60,000 rows (one run) | 1,888 and 2,029 |

A search decodes every phone of the tenant. That is quick enough, so there is no index of names.

## What went wrong

- The picker took a name as its first match, but leaving the box before the search had answered stored the letters themselves. Leaving it, and Save, now wait for that search. Digits never stand for a match, or 10 would become 100.
- A trunk's malformed network fails while the body is decoded, so the API names no field, and the page showed an error of Go's `netip`. That one field is checked in the browser.
- PATCH began from the thing as its caller may see it. That would have emptied the operator's webhooks once a tenant could turn its night switch, so it now begins from the stored settings.
- A headless window has no focus, so no box in it ever loses that. The browser test has to emulate focus.
