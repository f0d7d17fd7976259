# Recording a call through a takeover

## The problem

A recorded call must have one playable file, which lacks at most the call's gap and 1 s and says where. Nothing of a pause may be stored. Voicemail had a tap, chunks and drafts,
but for one channel, for an hour at most, and with a script that waits for each step. A recorded call may last seven days, and must never wait for its recording.

## Where to tap

| Option | For | Against |
|---|---|---|
| Each anchor taps what its end sends, as for voicemail | No new code in the relay | Two servers' clocks align the channels. Twice the requests to the members. A pause needs two confirmations. One tenant's recording is made at another's end. |
| An end inside the cluster, with an anchor of its own | Any server could record | Every packet is sent once more, and a third server's death costs sound. |
| **One anchor taps both directions** | One clock, one chunk, one confirmation. It has exactly what the tenant's end said and heard, so the announcement and a room's mix need no code. | The tap moves when that end leaves. |

Only the third was built. The others lost on paper, and have no numbers.

## Chunks that may overlap

The first plan cut both channels at a common time, 60 ms behind the clock. After a stall the timer fires before the waiting packets are read, so all of them would have been late: either dropped,
or placed too far on for the rest of the call. Now a turn stores whatever has come, wherever it belongs, and marks each sample that it lacks with µ-law's second zero. The members lay the chunks
over each other sample by sample. That also joins the two holders of a drain, each of which has some of the packets.

The same mark gives the gaps. They are read from the file, not from what the call believes of its faults, so a full disk or a lossy phone shows too. A sender that suppresses silence keeps its
sequence numbers unbroken, and is told from loss by that.

That rule hid a loss. A run of the contact centre on overloaded cores had a recording that lacked an agent's speech and did not say so. The same seed passed when it was run again, with 958 recordings,
so the cause was sought in the code. Packets that came over a second late were taken for a new stream and placed at their arrival. The rest of their burst then overwrote itself, and the hole before them passed
for suppressed silence: a test with a burst of 2 s kept 151 of 250 packets and listed no gap. Now each packet of a turn is dated back from those after it, and the hole before a stream that is still late is listed.
It is not proven that this was that run's cause. The lab's judge could also blame a file for packets that an agent had sent before the call was connected, and was mended too.

A test of 300 random losses and bursts then found a second cause. After a key's packet the recorder took all that followed for suppressed silence, as after comfort noise. A loss of 1,880 ms was listed as 351.
Now only comfort noise and a mute have that effect. Speech that begins in an outage, after comfort noise, was at first listed only from the last turn before its packets returned. That has [been fixed](bugs/recording-hides-lost-speech.md).

## The draft is not a script's transaction

The ledger keeps one numbered transaction for each call, so that an heir can repeat it. A recorder's would have displaced a queue's. But a save is conditional on the call's serial, so whatever goes with
it is applied exactly once without a number. `Effects.Notes` is that. Its price is that an heir does not learn of a refusal. It then sends chunks that have no draft, which the members delete.

## The pause

A standby holds a copy of the anchor's `Spec`, and would record from it for as long as a takeover lasts. So a pause is answered only once the holder has confirmed the new `Spec`, which waits for the standbys.
The members also blank each pause when they make the file, but that alone would have left the chunks on their disks.

In a drain to fixed addresses, the anchor that an end has just left goes on recording for a moment. It was not stored, so the call's heir neither paused nor removed it (recorded seed 61010796). It is stored now.

Keys sent by INFO were in the call's saved value while on their way, and so in the log. In a pause the value has a placeholder, and an heir refuses the key. Codes such as `*1` during a call were left out for the same
reason: an anchor that collects keys has the call store the last one.

The simulation paused every call at random, and found one wrong guess in 4 of its first 300 seeds. A consultation's pause was carried into the call that it joined, where nobody knew to resume it.

## Codecs

No decoder for G.722 or G.729 is to be had without cgo. Taking them out of the offer would fail calls to an end that has nothing else, so they are only moved to the back.
If the callee picks one anyway, it is asked to change, and the caller follows only if it agrees. At first the callee's trial ended as soon as it agreed. With a crash at that step, the heir's two re-INVITEs
made the ends swap codecs and settle on G.729 again. Both trials now stay until both ends have changed.

## Cost

The aim was 1,000 recorded calls for each core, and it is missed. Three nodes with 400 calls used 33.6, 34.6 and 31.5 s of CPU without recording, and 70.9, 71.4 and 68.7 s with it, for 8,880 s of recordings.
That is 4.2 ms for each second, or 240 calls for each core. Copying and placing the packets is 0.07 ms of it. The rest has not been profiled. It has three HTTPS requests and three appends for each chunk,
two readings of every member's chunks at the end, three copies of the file and the lab's download. The first things to try are one request for all of a server's chunks, and members that make the file from their own chunks.

## What is left

Each recording is two notes in the ledger's memory, and each member's repair reads all names after a change. That was tried for 100,000 messages. Millions of recordings would need their index in the archive.
