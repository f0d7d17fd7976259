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

The cause is not traced. Untouched calls suffer too, which suggests a busier machine rather than a slower takeover. Four changes add steady work, and none has been measured alone at this size:

- The gate stamps and checks the age of each audio packet.
- A silent phone on TCP or TLS gets OPTIONS every 0.7 s, and each needs a mark.
- The relay guards each packet against a panic.
- The lab's own network changed, and so did its judge.
