# A dead carrier showed as up once its trunk had changed servers

**Found by** a model that tested calls and had written none of the code.

**How it showed.** `status` said `up` for good, and each call waited 4 s on the host. A host that had never answered showed as `up` too.

**Cause.** A new owner reset every verdict, and only memory held that the host had once answered. So it passed for one that ignores OPTIONS.

**Fix.** That fact is stored with the host. A new owner keeps the verdicts and probes at once. A trunk that does not register is `unknown` once its first probe has gone unanswered, until one is answered.

**Test.** `TestAHostsHealthOutlivesItsTrunksOwner`. The script is `test/repro/calls-dead-host-up-after-move`.

**Cost.** One more write for each host that answers for the first time. The API has a new value of a trunk's `state`.
