# After an attended transfer to a queue's agent, the agent's talk with the customer is in no report, and its events say that it has finished

**Fixed.**

**Who found it.** A model that tested the contact centre and had written none of it.

**How it showed.** The only stay has a `talk_ms` of 1 s, though the leg that its `sip_call_id` names lasted 9 s. That leg's row in `--csv --legs` has no `queue` or `agent`. `agent.finished` ("its wrap-up begins") comes at the transfer, 8 s early, and none comes when the agent does finish.

**Cause.** internal/call/transfer.go transfers.join moves the agent's leg but not its stay. internal/records/visits.go CloseVisits then ends the talk with the consultation, and internal/call/events.go addAgentsFacts finds no stay in the call that goes on.

**Fix.** A stay moves with its agent's leg into the call that goes on, and so does what the events have said of it.

**Test.** `TestAStayGoesThroughAnAttendedTransfer`. [The script](../../test/repro/centre-warm-transfer-loses-agents-talk) has the steps.

**Cost.** `agent.answered` and `agent.finished` then have different call ids.
