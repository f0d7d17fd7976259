# A server that is cut from one carrier

## The problem

A carrier's audio is anchored at the server of the call's phone, so every server depends on its own way to every carrier. Only the trunk's server watched that way.
The aim was to have the audio back within 5 s. [The script](../test/repro/trunks-cut-server-keeps-carriers-audio) makes four cuts at once in a cluster of three, with one call each. These are the longest silences in ms, from one run each:

| The cut | b9838188 | Floating addresses | Fixed addresses |
|---|---|---|---|
| All packets, at a server that does not have the trunk | over 15,000 | 2,019 | 2,454 |
| Only those towards the carrier | over 15,000 | 2,655 | 2,694 |
| Only audio | over 15,000 | 2,039 | 2,447 |
| All packets, at the trunk's server | over 15,000 | 2,261 | 2,060 |

## How to find it

Neither detector does alone.

- **Probes** find a wrong route, which loses only what we send: the carrier's audio still arrives, and no anchor has anything to report. They also find the cut at the trunk's own server, where no re-INVITE could get out. They cannot find a firewall that passes SIP.
- **Silence** finds that. An earlier attempt asked for three ends that stop together, and so missed a server with one or two calls. But one end that stops looks the same as one that is muted, and RTCP comes too seldom to tell. So the call simply tries another server. The move is a drain's, which keeps the old anchor until the end accepts, so a wrong guess costs no audio.

Three things keep wrong guesses rare. Any audio from the same host at the same address rules a cut out, which settles it on a busy server. An end that has sent comfort noise or marked a talkspurt is given 10 s, and so is a young one of the same trunk. And an end is not tried again until it has been heard.

With every lab carrier suppressing silence, `small-server-loss` passed, but 19 moves seemed to help because a pause ended just then. The habit of the trunk, and 0.6 s in place of 2 s for the audio to come, made that 5. They were not measured apart.

The first version left a muted end at the server where it had been tried. If that was the deaf one, a healthy call was silent for good once its caller spoke. So an end that is silent at both returns to where it was last heard.

That was still wrong, as [a second model showed](../test/repro/trunks-muted-carrier-loses-audio-in-move). A drain drops the old anchor once no audio comes there, which a muted end always satisfies. A carrier that latches after each SDP, or ignores a new address, then spoke to a closed port.
Now the old anchor stays until the end is heard at the new one, and the return is to the very same port.

## What to move

| Option | Verdict |
|---|---|
| Give up all the server's addresses. | It needs no re-INVITE, but one tenant's carrier could then empty server after server. Rejected. |
| Move the trunk to another address. | A carrier sends its calls to the address that it knows. So this is only for addresses that cannot move, as before. |
| Give up the trunk's address alone, and re-INVITE the other calls. | Chosen. |
| Let one call's successful move mark the server for the whole cluster. | A muted caller who speaks just then would move the trunk. So only the call's owner remembers it, for a minute. |

## When a carrier returns

All servers doubt a carrier that is down, and when it returns one of them is answered first. The old rule waited 5 s for the others, which is the whole budget. A connection's next try comes at most as long after as it has been silent. So the wait is now as long as the silence had been, and at most 5 s.

Acting sooner means that a cut of 3 s can cost a server its only address, without which it cannot ask whether the cut is over. It used to wait for a restart. It now pings the carrier, if the cut had stopped pings too, and otherwise tries again after 30 minutes.

## What the simulation showed

The probes changed the order of every run. Seed 70029858 of the harsh plans then failed on the judge's own error: it took a callee that had answered second in a ring group for a party that kept the call alive through a blackout.

## Only our audio

A cut that loses only the audio towards the carrier leaves one sign, which is the carrier's RTCP. A report then has no block, or the same highest sequence number as the last. If the anchor has sent 100 packets since the last report that showed any, the call tries another server, as it does for silence.

Two things keep wrong guesses rare. A report that shows audio, from any call to the same host in the last 2 s, rules a cut out. And a trunk counts only once one of its reports has shown more than another, since a carrier that never fills in blocks would else be moved in every call.
That is remembered for the trunk and not for the call, so that a call which begins in the cut is found too. A server that has started in the cut does not know it yet.

The first report after a cut still shows some audio, so with a report every 5 s the silence lasts up to about 10 s, and not the 5 s of the other cuts. No server can know sooner. A carrier that says nothing of what it receives sends the same packets with the cut as without it, so no server can know at all.

In [the script](../test/repro/trunks-carrier-gets-no-audio-from-one-server) the silence was 8.2 s in one run, where it had lasted to the end.

## What is left

A needless move is not quite free. A carrier that takes audio only from the address that it was told hears nothing from its answer until the owner has acted on that. In a drain at full size that was 142 and 270 ms for one call.
Those moves came from an heir that took an end in a pause for one that had never been heard. It now goes by the trunk's habit.
