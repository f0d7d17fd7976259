# Waiting for a mobile to wake

## The problem

A woken app may register at any server, from a new address, while the call's owner is being replaced. The call must learn of it.

## Options

- **The registrar tells the call.** It would need a stored list of waiting calls for each extension, and a message that survives the loss of either server. Not built.
- **Ring the old flow and push as well.** An app that is awake rings sooner. But one that wakes on its old connection finds an INVITE there and is then sent another. Not built.
- **The call looks the extension up every 200 ms** (chosen). That is at most 75 reads for a mobile that never wakes, and adds 100 ms on average. The call stores only when the device last registered,
  so an heir needs no code of its own. The two times are compared for equality, so the servers' clocks do not matter.

An ordinary refresh is answered from memory and would not show. A mobile's is always written. Other phones' refreshes still cost no write.

## When to push

An heir clears a call that has had only its first save and has sent no INVITE, because the lost owner may have refused it. A call that waits for a mobile looks just like that.
So the push goes with the second save. It costs one write, and no mobile is woken for a call that an heir would drop for this reason.
