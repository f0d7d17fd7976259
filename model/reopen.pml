/*
 * Reopening a lost server's audio before its call is claimed (internal/server/takeover: listing.go and sweep.go). There
 * is one call, its first owner, two survivors that may both think it theirs, and the heir of its anchor's address.
 *
 * The claims: an anchor that is reopened for talking belongs to a call that was talking, under the lost owner, at the
 * fence; and once all orders have arrived, no call that is held, transferred or ended is bridged.
 *
 * Any step may come at any time, or never. A write that commits late is a write that happens later. That the first
 * owner does nothing after its fence is what lease.pml shows.
 *
 * Defining one of the WITHOUT_ names takes one rule out; model_test.go shows that each is needed.
 */

#define WRITES 3 /* by each owner */
#define FIRST  2 /* the survivors are 0 and 1 */

mtype = { talking, apart, ended };

typedef Record { byte owner; byte epoch; byte rev; mtype state; bool offered };
/* Orders from one server come in order, so each has room for its reopening and, after that, its newest as owner. */
typedef Order { bool sent; byte epoch; mtype state };

Record stored;
byte lastWrite = 1;        /* the revision of the first owner's writer key */
bool fenced, talkedAtFence;
byte namedWrite;           /* what the fence says of lastWrite; 0 for nothing */

Record list[2];
byte listedWrite[2];       /* lastWrite as of the list; 0 for a list after the fence */
bool listed[2], reopened[2];
Order reopening[2], newest[2];

bool bridged;
byte knownEpoch;           /* the newest of the orders that the heir has had */

#define OWNS(s) (stored.owner == s)
#define DELIVERED (!reopening[0].sent && !reopening[1].sent && !newest[0].sent && !newest[1].sent)

inline save(next) { stored.state = next; stored.rev++ }

inline readList(s) {
	list[s].owner = stored.owner; list[s].epoch = stored.epoch; list[s].rev = stored.rev;
	list[s].state = stored.state; list[s].offered = stored.offered;
	listed[s] = true; listedWrite[s] = (fenced -> 0 : lastWrite)
}

inline fence(named) { fenced = true; namedWrite = named; talkedAtFence = (OWNS(FIRST) && stored.state == talking) }

/* Until the fence an order goes to the server that is about to be lost, and an ended call's is never repeated. */
inline order(s) { newest[s].sent = (fenced || stored.state != ended); newest[s].epoch = stored.epoch; newest[s].state = stored.state }

inline claim(s) { stored.owner = s; stored.epoch++; stored.rev++; stored.offered = false; order(s) }

#ifdef WITHOUT_LAST_WRITE
#define UNWRITTEN(s) true
#else
#define UNWRITTEN(s) (listedWrite[s] == namedWrite)
#endif
#ifdef WITHOUT_OFFERED
#define UNCLAIMABLE(s) true
#else
#define UNCLAIMABLE(s) (!list[s].offered)
#endif
#define CURRENT(s) (fenced && listed[s] && (listedWrite[s] == 0 || UNWRITTEN(s) && UNCLAIMABLE(s)))
#define ORPHAN(s)  (CURRENT(s) && list[s].owner == FIRST && list[s].state != ended)

active [2] proctype survivor() {
	byte writes;
end:	do
	:: d_step { stored.epoch > 0 && !reopened[_pid] -> readList(_pid) }
	:: d_step { stored.epoch > 0 && !fenced -> fence(0) }
#ifdef WITHOUT_CONDITION
	:: d_step { !fenced && listed[_pid] -> fence(listedWrite[_pid]) }
#else
	:: d_step { !fenced && listed[_pid] && listedWrite[_pid] == lastWrite -> fence(listedWrite[_pid]) }
#endif
	:: d_step { ORPHAN(_pid) && !reopened[_pid] ->
		reopened[_pid] = true;
		reopening[_pid].sent = true; reopening[_pid].epoch = list[_pid].epoch; reopening[_pid].state = list[_pid].state
	}
	:: d_step { reopened[_pid] && stored.rev == list[_pid].rev -> claim(_pid) }
	:: d_step { OWNS(FIRST) && stored.offered -> claim(_pid) }
	:: atomic { stored.epoch > 0 && OWNS(_pid) && stored.state != ended && writes < WRITES ->
		writes++;
		if :: save(talking) :: save(apart) :: save(ended) fi;
		order(_pid)
	}
	od
}

active proctype firstOwner() {
	d_step { stored.owner = FIRST; stored.epoch = 1; stored.state = talking }
end:	do
	:: atomic { !fenced && OWNS(FIRST) && !stored.offered && stored.state != ended && lastWrite <= WRITES ->
		lastWrite++;
		if :: save(talking) :: save(apart) :: save(ended) :: save(stored.state); stored.offered = true fi
	}
	od
}

inline obeyReopening(s) {
	reopening[s].sent = false;
#ifndef WITHOUT_GIVING_WAY
	if
	:: reopening[s].epoch < knownEpoch -> skip
	:: else ->
#endif
		bridged = (reopening[s].state == talking);
		assert(!bridged || talkedAtFence)
#ifndef WITHOUT_GIVING_WAY
	fi
#endif
}

inline obeyOwner(s) {
	newest[s].sent = false;
	bridged = (newest[s].state == talking);
#ifdef WITHOUT_NOTING_REMOVALS
	knownEpoch = (newest[s].state == ended -> knownEpoch : newest[s].epoch)
#else
	knownEpoch = newest[s].epoch
#endif
}

active proctype heir() {
end:	do
	:: d_step { reopening[0].sent -> obeyReopening(0) }
	:: d_step { reopening[1].sent -> obeyReopening(1) }
	:: d_step { fenced && newest[0].sent && !reopening[0].sent -> obeyOwner(0) }
	:: d_step { fenced && newest[1].sent && !reopening[1].sent -> obeyOwner(1) }
	:: d_step { DELIVERED && bridged -> assert(stored.state == talking) }
	od
}
