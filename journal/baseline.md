# The baseline

`baseline` is our name for commit `c3a02e3`. It is the first at which 12 servers with 60,000 phones and 8,000 calls with audio survived the silent loss of one, and real phones talked through a takeover.
Later versions are measured against it; `stayline lab run --binary` runs its nodes under a newer lab.

One run each, with seed 1, on an otherwise idle virtual machine with 32 AMD EPYC cores, which that load fills:

| Scenario | Verdict | Calls that the lost server owned | Worst silence |
|---|---|---|---|
| `server-loss` | pass | 832 | 944 ms |
| `leader-loss` | pass | 1,185 | 472 ms |
| `fixed-addresses` | **fail** | 844 | 1,461 ms against a limit of 1,000; 28 stuck ends; 1 dialog error |

It was meant to be the first commit that passes all three. No commit had then passed the third at this size, and waiting for one would have left nothing to compare with.
[Every full-size run](lab-on-one-machine.md#every-full-size-run) lists the attempts.
