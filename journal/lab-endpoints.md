# Playing 60,000 phones beside the cluster that they test

The lab must send and hear 800,000 audio packets a second on the same machine as twelve servers, and measure silences of
tens of milliseconds while it does. So it must be cheap, and its own stumbles must not read as the cluster's.

## Where the two ends of a call live

| Option | For | Against |
|---|---|---|
| Phones and carriers dealt out freely | Simple to deal. | A listener cannot know what was sent after the last packet that it got, so a silence that never ends looks like a hang-up or a pause. Clocks of two machines enter the measure. |
| Whole tenants to a share, each share one host of every carrier | Both ends in one process. | A single registration and a limit on re-INVITEs belong to the whole trunk, and the cluster sends to only one host. |
| Whole tenants, and one SIP address for each trunk that passes dialogs on (chosen) | Both ends in one process, and one registrar and one limit for a trunk. | One more hop for carriers' SIP. A tenant must fit in one process. |

Only the last was built. The busiest tenant of Harborline has 15% of the calls, which one process carries.

## Silence

The time between two arrivals is wrong whenever the sender paused, and it counts the lab's own lateness. The measure is the
sender's packet count since the last accepted packet, times 20 ms, plus the growth in transit time. A pause or a late sender
moves neither term; a relay that holds packets back moves the second. Arrival is the kernel's timestamp.

The check that the measure is not merely self-consistent is a real rtpengine, frozen for 600 ms behind Kamailio: all 30 ends
must report a silence of about that length.

An end that is wrongly told not to send makes no silence by this definition. That would have been a blind spot, so a session
that is not two-way while nobody holds the call is a dialog error of its own.

## Delay without a queue

A delay line for audio would copy every packet twice. Putting an endpoint's whole round trip on its sending side only shifts
that endpoint's clock, and audio is then delayed by delaying the decision where to send it. It also makes each logged time
the time at the cluster's link, which is what the judge compares with leases.

## Cost

CPU time for one packet sent and one received, kernel included, on a shared 32-core virtual machine (AMD EPYC):

| Version | Where | µs |
|---|---|---|
| 16 shared sockets, 2 ms tick | loopback, `BenchmarkEngine`, quiet machine | 11.5 |
| The same | the same, busy machine, three runs | 12.5 to 14.0 |
| 4 ms tick, raw system calls, twice the lanes | alternately with the line above | 11.5 to 13.6 |
| Sending on UDP sockets | 8,000 calls across the bridge, SIP and start-up included | 18.2 |
| Sending whole frames on a packet socket | the same | 13.5 |

The last two are one run each, on a machine so overloaded by other work that both runs were void, so the ratio is rough. The
reason to try frames was a profile of the full size, in which routing and the IP layer took about 11 of the 26 points that the
endpoints spent sending. What remains is mostly the bridge and the servers' receiving, which run inside the sender's system call.

A packet ring came later: see [the lab's audio path](lab-audio-path.md).

## Wrong guesses

- **A late lane catches up by itself.** With one lane for 900 streams on a busy machine it fell 3 s behind in 15 s. Each tick
  paid for 32 system calls of about five packets, however late it was. A late lane now takes all due ticks in one round.
- **A longer tick would save much.** On loopback it saved under a tenth, which is within the noise.
- **Any phone without a call is idle.** A power cycle switched off a phone whose BYE was still in its simulated delay, and the
  judge blamed the cluster for the stuck call.
