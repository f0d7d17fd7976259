/*
 * Reopening a lost server's audio before its call is claimed (internal/server/takeover: listing.go and sweep.go). There
 * is one call, its first owner, two survivors that may both think it theirs, and the heir of its anchor's address.
 *
 * The claims: an anchor that is reopened for talking belongs to a call that was talking, under the lost owner, at the
 * ledger's fence; and once all orders have arrived, no call that is held, transferred or ended is bridged.
 *
 * Any step may come at any time, or never. A write that commits late is a write that happens later. That the first
 * owner sends nothing once the root's fence has made it quiet is what lease.pml shows. The ledger's fence is a write of
 * its own, which may come before or after that one. Until it does, a save that the owner sent earlier can still apply.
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
byte lastChange = 1;        /* the last change to the first owner's calls, up to the ledger's fence */
bool quiet;                 /* the root has fenced it, and the grantors are quiet */
bool fenced, talkedAtFence; /* the ledger has fenced it */
byte finalChange[2];        /* the ledger's answer to each survivor's fence; 0 before that */

Record list[2];
byte listedChange[2];       /* lastChange as of the list */
bool listed[2], early[2], reopened[2];
Order reopening[2], newest[2];

bool bridged;
byte knownEpoch;           /* the newest of the orders that the heir has had */

#define OWNS(s) (stored.owner == s)
#define DELIVERED (!reopening[0].sent && !reopening[1].sent && !newest[0].sent && !newest[1].sent)

inline save(next) { stored.state = next; stored.rev++ }

inline readList(s) {
	list[s].owner = stored.owner; list[s].epoch = stored.epoch; list[s].rev = stored.rev;
	list[s].state = stored.state; list[s].offered = stored.offered;
	listed[s] = true; listedChange[s] = lastChange; early[s] = !quiet
}

inline fence(s) {
	talkedAtFence = (fenced -> talkedAtFence : OWNS(FIRST) && stored.state == talking);
	fenced = true; finalChange[s] = lastChange
}

/* Until it is quiet, an order goes to the server that is about to be lost, and an ended call's is never repeated. */
inline order(s) { newest[s].sent = (quiet || stored.state != ended); newest[s].epoch = stored.epoch; newest[s].state = stored.state }

inline claim(s) { lastChange = lastChange + (fenced -> 0 : 1); stored.owner = s; stored.epoch++; stored.rev++; stored.offered = false; order(s) }

#ifdef WITHOUT_LAST_CHANGE
#define CHECKED(s) (finalChange[s] != 0)
#elif defined(WITHOUT_LEDGER_FENCE)
#define CHECKED(s) (listedChange[s] == lastChange)
#else
#define CHECKED(s) (listedChange[s] == finalChange[s])
#endif
#ifdef WITHOUT_OFFERED
#define UNCLAIMABLE(s) true
#else
#define UNCLAIMABLE(s) (!early[s] || !list[s].offered)
#endif
#define CURRENT(s) (quiet && listed[s] && CHECKED(s) && UNCLAIMABLE(s))
#define ORPHAN(s)  (CURRENT(s) && list[s].owner == FIRST && list[s].state != ended)

active [2] proctype survivor() {
	byte writes;
end:	do
	:: d_step { stored.epoch > 0 && !reopened[_pid] -> readList(_pid) }
	:: d_step { stored.epoch > 0 && !quiet -> quiet = true }
	:: d_step { stored.epoch > 0 && finalChange[_pid] == 0 -> fence(_pid) }
	:: d_step { ORPHAN(_pid) && !reopened[_pid] ->
		reopened[_pid] = true;
		reopening[_pid].sent = true; reopening[_pid].epoch = list[_pid].epoch; reopening[_pid].state = list[_pid].state
	}
	:: d_step { reopened[_pid] && stored.rev == list[_pid].rev && fenced -> claim(_pid) }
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
	:: atomic { !fenced && OWNS(FIRST) && !stored.offered && stored.state != ended && lastChange <= WRITES ->
		lastChange++;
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
	:: d_step { quiet && newest[0].sent && !reopening[0].sent -> obeyOwner(0) }
	:: d_step { quiet && newest[1].sent && !reopening[1].sent -> obeyOwner(1) }
	:: d_step { DELIVERED && bridged -> assert(stored.state == talking) }
	od
}
