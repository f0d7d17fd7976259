/*
 * A call's change of owner (internal/server/owner/delivery.go and internal/server/takeover/delivery.go).
 * The owner writes to an end at one address. Its message travels to the holder, and then waits in a connection.
 * The owner may hand the call over or be lost, the end may leave the call, and the address may go out of reach and return.
 *
 * The claim: the end gets no message of the old owner's once the call has been claimed.
 *
 * Any message may be held up for any time. Orders to a holder keep their order.
 *
 * Defining one of the WITHOUT_ names takes one rule out; model_test.go shows that each is needed.
 */

#define MESSAGES 2

mtype = { message, question };

chan orders = [4] of { mtype, byte }; /* each with the number of messages written by then */
byte written, asked, answered;        /* all count messages */
bool waiting;                         /* the connection holds one */
bool listed = true;                   /* the stored summary has the address */
bool unsaved;                         /* the owner has claimed the call, and not saved it */
bool inCall = true, reachable = true;
bool running = true, lost, fenceSeen, cleared, claimed;

active proctype world() {
	mtype kind;
	byte count;
	if
	:: skip
	:: unsaved = true; listed = false /* The address is that of a second flow. */
	fi;
end:
	do
	/* The owner. */
	:: d_step {
		running && inCall -> inCall = false;
#ifdef WITHOUT_LISTING
		listed = false
#else
		listed = written > 0
#endif
		; unsaved = false
	}
	:: d_step { running && unsaved -> unsaved = false; listed = written > 0 }
	:: d_step {
		running && written < MESSAGES -> written++; orders!message,written;
#ifndef WITHOUT_SAVING
		listed = listed || !unsaved
#endif
	}
	:: d_step { running && asked < written -> asked = written; orders!question,written }
	:: d_step {
#if defined(WITHOUT_ASKING)
		running
#elif defined(WITHOUT_ASKING_AGAIN)
		running && (answered > 0 || written == 0 || !reachable)
#else
		running && (answered == written || !reachable)
#endif
		-> running = false; claimed = true
	}
	:: d_step { running -> running = false; lost = true }

	/* The holder. It drops the orders for an address that is out of reach, and those of an owner that it knows is fenced. */
	:: d_step {
		nempty(orders) -> orders?kind,count;
		if
		:: reachable && !fenceSeen && kind == message -> waiting = true
		:: reachable && !fenceSeen && kind == question && !waiting -> answered = count
		:: else
		fi
	}
	:: d_step { lost -> fenceSeen = true }
	:: d_step {
#ifdef WITHOUT_FENCE
		lost && reachable && !waiting -> cleared = true
#else
		fenceSeen && reachable && !waiting -> cleared = true
#endif
	}
	:: d_step { waiting -> waiting = false } /* It resets the connection. */
	:: d_step { reachable -> reachable = false }
	:: d_step {
		!reachable && empty(orders) -> reachable = true; /* The orders went with the last holder. */
#ifndef WITHOUT_RESETTING
		waiting = false
#endif
	}

	/* The heir, and the end. */
#ifdef WITHOUT_ASKING_ALL
	:: d_step { lost && (cleared || !listed || !reachable) -> claimed = true }
#else
	:: d_step { lost && (cleared || !listed && !unsaved || !reachable) -> claimed = true }
#endif
	:: d_step { waiting && reachable -> waiting = false; assert(!claimed) }
	od
}
