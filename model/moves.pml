/*
 * A planned move of an address between far servers (internal/media/relay: permits.go, handover.go and slow_write.go).
 * There is one anchor, its last holder and its heir. The call is answered, and later held.
 *
 * The claim: once the heir has confirmed the hold, the last holder relays nothing without offering it to the heir. And an heir
 * that has its own order hands a packet back, for an end that it has not found, only if the last holder's order is the same.
 *
 * Any message may be held up for any time, or lost. The two clocks tick together, and are never compared.
 *
 * Defining one of the WITHOUT_ names takes one rule out; model_test.go shows that each is needed.
 */

#define PERMIT 2 /* ticks */
#define END    7

mtype = { none, talking, held };

byte now;
mtype last = none, heir = none; /* the orders that each has */
bool holds;                     /* the heir has the address */
byte unmovedAt, until, heldAt, givenUntil;
bool confirmed;

/* A request is for the anchor under an order, or for the whole address under none. Its answer repeats it. */
typedef Message { bool sent; mtype order; byte at };
Message request, permit;

#define MAX(a, b) (a > b -> a : b)

active proctype world() {
end:
	do
	:: d_step { now < END -> now++ }
	:: d_step { !holds -> holds = true }
	:: d_step { holds && heir == none -> heir = talking }
	:: d_step {
		holds && heir != held -> heir = held; heldAt = now;
#ifndef WITHOUT_FORGETTING
		givenUntil = 0
#endif
	}
	:: d_step {
#ifdef WITHOUT_WAITING
		heir == held -> confirmed = true
#else
		heir == held && now >= heldAt + PERMIT -> confirmed = true
#endif
	}
	:: d_step { /* The order of the answer reaches the last holder, after its release. */
		last == none -> last = talking;
#ifdef WITHOUT_AFFIRMATION
		until = now + PERMIT
#else
		until = unmovedAt + PERMIT
#endif
	}
	:: d_step { request.sent = true; request.order = none; request.at = now }
	:: d_step { last == talking -> request.sent = true; request.order = last; request.at = now }
	:: d_step {
		request.sent -> request.sent = false;
		if
#ifdef WITHOUT_DIGEST
		:: !holds || request.order != none ->
#else
		:: !holds || request.order != none && (heir == none || heir == request.order) ->
#endif
			permit.sent = true; permit.order = request.order; permit.at = request.at;
			givenUntil = (heir == none -> givenUntil : now + PERMIT)
		:: else
		fi
	}
	:: d_step {
		permit.sent -> permit.sent = false;
		if
		:: permit.order == none -> unmovedAt = MAX(unmovedAt, permit.at)
		:: else -> until = MAX(until, permit.at + PERMIT)
		fi
	}
	:: d_step { last == talking && now < until -> assert(!confirmed) }
	:: d_step { now < givenUntil -> assert(heir == last) }
	od
}
