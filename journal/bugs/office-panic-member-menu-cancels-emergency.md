# A queue or menu in a panic group cancelled the emergency call

**Fixed.**

**Who found it.** A model that tested the office features and had written none of it.

**How it showed.** After 45 s of ringing the emergency service got CANCEL, and the caller heard an announcement.

**Cause.** A branch that the cluster answers waited for an emergency branch only until that was overdue, even if it had rung.

**Fix.** It also waits while any emergency host rings, which is the rule that `no_answer` already had. A person who answers still takes the call.

**Test.** `TestAMenuInAPanicGroupLeavesTheCallerInTheServicesQueue`.

**Cost.** The agents of a queue in a panic group are not rung while the service rings. List the guards' phones as members to ring them beside it.
