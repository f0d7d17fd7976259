# A hold on a connection was lost behind the replay of its call's last messages

**Found by** a model that tested phones and carriers, and had written none of the code.

**How it showed.** A call's owner was lost just after a ring group of six had been answered, or after a long number had been sent by INFO. A phone on TCP then held the call, and got no response. Under load a digit was also played twice, since its 200 was dropped.

**Cause.** While a call's next owner was being looked for, only its first 16 messages were kept. The replay of the last 5 s filled that room, and the new messages were dropped.

**Fix.** That queue has the same limits as the call's own inbox: 64 for datagrams, which are repeated, 512 for messages from connections, and more for hang-ups. All such queues together hold as many as before.

**Test.** `TestARequestFromAConnectionWaitsBehindAnyReplay`.

**Cost.** None.
