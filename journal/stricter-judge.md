# A stricter judge

**Problem.** The lab passed runs that broke promises. Reading the judge against the promises showed five ways.

| It was | It is | Why |
|---|---|---|
| `void` outranked `fail` | `fail` outranks `void`, and the report lists both | A late lab does not cause a second owner or a missing record, yet hid them. |
| A server fenced without a fault was only listed | `false_takeovers` is 0 unless a scenario says otherwise | A shorter lease could have bought its silence with them. |
| Any ringing call could be dropped while any fault was felt | Only one that a victim owned or signalled for, and none in a drain with moving addresses | P1 excuses ringing calls on the crashed server alone. |
| A fault excused its address's phones for ever, and `safety_only` excused all phones | Only a victim's phones, until they have registered again | A connection that was reset when its address went home was put down to the fault before. |
| P4 went by the lease that the server logged | It goes by what the other members granted | The judged party is no witness. |

**A wrong guess.** Putting `fail` first seemed free. But with one share's log missing, that share's records looked like records of no call, and the run failed for the lab's own fault. That one check now needs every log.

**The new quirks** found a known fault at once. With `nat_rebinds` on 30% of phones, a run of 373 calls left 27 ends stuck and lost 2 calls, because requests went on to the old port. After the fix the same run had none.
A rebinding waits until its stream is talking, since no server can find an end that sends nothing; without that the lab would have measured its own pauses as silence.
