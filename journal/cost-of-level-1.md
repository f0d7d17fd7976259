# What the changes of level 1 cost

`harborline` was run at its full size with seed 280501, cut to 62 s with a drain of 10 s, on an idle machine with 32 AMD EPYC cores. fcf2955 and efa7388 took turns, each with its own lab.

| | fcf2955 | efa7388 |
|---|---|---|
| Worst silence at a loss, ms | 138, 160, 173 | 211, 209, 244 |
| Its median | 36, 41, 40 | 42, 39, 46 |
| Worst at a freeze | 80, 107, 149 | 186, 142, 235 |
| Worst in a drain | 99, 66, 50 | **206**, 56, 52 |
| Worst of untouched calls | 99, 104, 123 | 229, 129, 187 |
| The lab's own lateness | 32, 77, 123 | 134, 125, 51 |
| Processor time of the whole machine, s | 2,573, 2,420, 2,422 | 2,602, 2,496, 2,615 |
| Verdict | pass, pass, void | **fail**, void, pass |

**The new build is worse**: the worst silence by a third, and processor time by 1 to 8% in each pair. No run lost a call or a record. The failure was the drain's gap.

Untouched calls suffered too, which suggested a busier machine rather than a slower takeover. Four changes that add steady work were suspected:

- The gate stamps and checks the age of each audio packet.
- A silent phone on TCP or TLS gets OPTIONS every 0.7 s, and each needs a mark.
- The relay guards each packet against a panic.
- The lab's own network changed, and so did its judge.

## Traced

The same scenario, cut to 58 s, ran with each lab and each build of the nodes in turn. These are the runs in which the cores did not wait for their host:

| Lab | Nodes | Worst silence at the loss, ms | Collections just after it | The servers' processor time, over the lab's own |
|---|---|---|---|---|
| fcf2955 | fcf2955 | 216 | 7 | 2.39 |
| New | fcf2955 | 104; and 107 and 158 just after a crowded run | 4; 3, 3 | 2.34; 2.39, 2.38 |
| New | 80de31e | 184, 155 | 3, 6 | 2.42, 2.42 |
| New | With [the node's own collections](collector-in-a-takeover.md), and witnesses | 106, 133 | 0, 0 | 2.47, 2.45 |

**The worst silence was the collector's**, in both builds. fcf2955 alone spans 104 to 216 ms, by whether a collection catches an heir's audio. So three runs of each cannot show that level 1 made it worse, though its runs do lie higher.
The lab's changes cost nothing that shows. All of level 1's steady work costs the servers about 2%, so its parts were not timed alone. The later build takes 1.5% more, of which the notes to [witnesses](bugs/srtp-replay-of-a-talking-end.md) are probably most.

The worst gap in the drain was 59 ms twice with fcf2955, 108 and 84 with 80de31e, and 70 and 76 with the last build.
