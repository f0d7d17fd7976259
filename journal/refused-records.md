# A record that the webhook will not take

**Problem.** Records are delivered in order, and a failure is tried again for ever. One record that a receiver always refuses therefore held up every later one.

**The difficulty** is to tell a bad record from a bad receiver. Setting everything aside in an outage would move the whole backlog into the store.

| Rule | Verdict |
|---|---|
| Any 4xx is final | Rejected. A wrong key gives 401, and a wrong path 404, for every record. And receivers often answer 500 to a record that they cannot parse. |
| Any record that fails three times | Rejected. That is every record in an outage. |
| **Three refusals, and either a status that blames the record or other records taken meanwhile** | Built. Time-outs, 408, 429 and 502 to 504 never count. |

An outage that begins in the middle of a batch and answers 500 can set the rest of that batch aside. Nothing is lost by that: the copies stay in the store until they are sent again, an alert fires, and past 10,000 the sender waits as before.

Counting only the refusals in deliveries that also had a success looks stricter, but a full batch with one bad record has just one such delivery, and would stick for good.
