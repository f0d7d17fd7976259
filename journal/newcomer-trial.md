# Setting up two sites and an office from the manual

## The problem

Nobody had run the commands of [Two sites](../docs/sites.md), or built an office from [the web page's manual](../docs/web-page.md) alone.
The trial was by a model that wrote none of Stayline. It read no code, design or journal until the calls in the first table were made.

## The trial

Nine network namespaces stood for five machines, the sites' two routers, a core router and the phones' network. The routers ran BIRD, the sites' with the reference's file. The links had no added delay.
Nodes were set up as "Without the package" says, so the package and systemd were not tried.

Chromium was driven by its debugging protocol, and did not check certificates. The operator added the tenant and imported a FreePBX sheet of three rows, which the model wrote.
The office's manager added a phone, a ring group with a mailbox, a queue, and a menu with an uploaded greeting. The phones were baresip. No carrier was set up.

To lose a site, its router's link was cut and both of its nodes were killed. Each of these was run once:

| The owner's site was lost while | Result |
|---|---|
| A caller waited in the queue, after pressing 1 in the menu | The wait went on, an agent answered, and there was one record with one takeover. The wallboard, opened from a node of that site, went on counting. |
| A caller left a message | There was one message of 10.7 s with one gap of 480 ms, and it played in the page. |

After the mends, the commands of "Two sites" were taken from the page by a script and run on empty machines, and every site read `survived`.
A call also outlived its server on [Deployment](../docs/deployment.md)'s three machines with ARP and an invited fourth, and outlived its site under `cluster up --sites 2`.

## The stumbles

Only the first stopped the work.

| Stumble | Mend |
|---|---|
| The fourth machine could not join. A node keeps only its own routers, so the manual's `invite` in the east named none in the west. | The manual's command has `--bgp-peers`. |
| That refusal said to use `--bgp-peers`, which `join` does not have. | It names `invite` and `init`. |
| `members add` then waited, saying only "s4 is not a member". | It says what may be left to do. |
| The BGP password's file was mentioned only behind a link, and the node started without it. `doctor` named the cause. | The page has the step. |
| Half way, `status` warns that the east's loss would not be survived. | The manual says to expect it. |
| The tie-breaker was invited "with the service addresses []", and `join` said "reading the invitation" when it wanted one pasted. | Both are reworded. |
| The manual makes a manager's token before its tenant exists, which is refused. | It gives the order, and says who can do which step. |
| A FreePBX import lists `password` and `voicemail` as left out, though passwords and mailboxes arrive. | The reference explains it. The preview does not yet. |
| A paused agent was "Free", an unregistered one was "Not available" with no cause, and the wallboard read "Agents free: none in". | All three are reworded. |
| **Sign out** left the office on the screen when the page's own node was silent, because it relied on a reload. | The page is emptied first. |
| A lost site vanished from `status`, `doctor` and the page, and its nodes lost their site. | It is listed as lost. |

## Remembering a lost site

The store forgets a server's place with its entry. Storing the place would serve every node, but needs a new stored field for something that is only shown.
Remembering it in the page would fail whoever opens the page after the alarm. So each node remembers the places that it has seen, and looks at its view every 5 s.
A node restarted since the loss does not know them. It learns the site of a member that is no server only when it is asked for the status.

## Trying to lose an edit

For 25 s, an import, a conditional `PATCH` as the forms send it and a plain one each changed a field of the same phone, at random nodes. A site was lost and brought back meanwhile.
Each read its field back after every write. None of the 290 confirmed writes was lost or read stale. A form whose field an import had changed showed the other value and saved nothing.

A second import of a sheet puts its names back over those edited on the page. That is what an import is for, but the first import's warning invites a second, so the manual now says so.

## Left as it is

Recordings are listed from the oldest, after a date that the user chooses. The ledger scans its notes only upwards, so the other order needs a new query there.
