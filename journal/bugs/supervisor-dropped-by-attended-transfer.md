# A supervisor was hung up on when a colleague handed its agent a call

**Fixed.**

**Who found it.** A model that read the code and had written none of it. It was only a lead until a test showed it.

**How it showed.** The supervisor listened to the consultation, and was cleared as the customer arrived.

**Cause.** The agent's leg moves to the customer's call, and the consultation told its supervisors only that the agent had left.

**Fix.** It now names the call to which the agent has gone, and each supervisor asks that one for a seat, with its permission checked as ever. Moving the watch itself was rejected, since the supervisors' calls would not know of it. If the message is lost, the supervisor is cleared as before.

**Test.** `TestASupervisorStaysWithAnAgentWhoIsGivenACall`
