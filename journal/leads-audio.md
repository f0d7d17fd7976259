# Leads about audio

| Lead | What was done | Result |
|---|---|---|
| Under overload, a resume without SDP stayed on hold for 5.02 s after a crash. | Read the heir's order of work, then the simulation. | The end repeats its ACK only for another 200, and that waited for the call's turn as if no audio depended on it. Such a call now starts as soon as it is claimed. The turns last under 0.7 s on a loop that keeps up, so the rest of the 5 s is not explained. The overload was not repeated. |
| The lab said "the session is not two-way, though nobody holds the call" in a store outage of 11 s. | Two such outages with 200 short calls: one with three holds a call-minute, and one with every INVITE lacking SDP, in which the lab ran 0.9 s late. | It did not show, so it is not traced. The lab's limit of 10 s does not allow for an outage, and the message also covers a first answer that is still owed. The limit was left as it is. |
| A carrier's call fell silent when its anchor's server died 1.8 s after an attended transfer. | Two runs of the lab with about 700 and 900 attended transfers, each through twelve lost machines, with 1% loss to the ends. | No call was lost, so it is not traced. |

The second outage and the first run of transfers shared three cores for a minute. In that time two healthy servers were fenced, two consultation calls were silent one way for 1.6 and 1.8 s, and three calls of 2 to 3 s without SDP were billed nothing. None of that was traced. The second run of transfers had the cores to itself, and passed.
