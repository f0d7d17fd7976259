# A sender that could not reach its receiver kept the role

**Found by** a model that tested the API and the receivers of records and had written none of it.

**How it showed.** It was a lead: a member whose packets to PostgreSQL are dropped might hold up the records for minutes.

**Cause.** A sender shows that it is at work for as long as a delivery lasts, and after a failure it tried again before the others saw any neglect.

**Fix.** After a delivery that took over 5 s and failed, it gives the role up. Another member takes it at once, and the same one only after 5 s.

**Test.** `TestASenderWhoseDeliveryHangsLeavesTheSinkToAnother`.

**Cost.** When a receiver hangs for everybody, what it took of the unfinished batch is sent again by the next member.
