# Signing and verifying beside the call

## The problem

A call is a step function on a loop that all calls share. A signature costs CPU time, and a verification may need a certificate from a URL that the caller chose.

## Options

| Option | For | Against |
|---|---|---|
| Sign inside the step | No new state | Every call on the server waits for each signature, and the step needs the key |
| Verify before admission, on the transport's goroutines | The call never waits | The INVITE has no 100 Trying and no owner during a fetch, and emergency calls are not yet told apart |
| A request and an event, as for other services (chosen) | The loop only builds the claims. Signing runs beside the search for the leg's anchor. | One more step, and state for the wait |

Only the third was built. A signature takes 38 µs, and a verification with a cached certificate 78 to 86 µs, all off the loop (`go test -bench . ./internal/sip/shaken`, three runs on a shared machine).

Our signature is stored only inside the prepared INVITE, so an heir repeats the same bytes, or asks again if there was no INVITE yet.
A verification under way is stored with the time at which the call came. An heir that judged by its own time could call a good token stale.

## What counts as passed

The first plan was to compare the token with `P-Asserted-Identity` and To, as verifiers usually do. But phones here are shown From, and calls are routed by the Request-URI.
Anybody who had received one signed call could then put its token on a call to somebody else, and have a tick shown. So `passed` takes the number shown and the number reached,
and the looser match is `forwarded`. For the same reason a forward is signed C, although the number that it asserts is the tenant's own.

## The cache

A token is compared with its call before anything is fetched. Only a validated key is kept, and failures have their own list, so made-up URLs neither fill memory nor evict certificates.
One limit on fetches would let one slow host take them all, hence a limit for each host. The address is checked in the dialer, after DNS, because a check of the URL can be raced.

## Left out

Revocation lists and `div` tokens are not built. Emergency calls are not signed: their INVITE is already the one most likely to be lost as fragments
(bug-emergency-invite-lost-as-fragments.md).
