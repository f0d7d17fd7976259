/*
 * An address that passes to the heir that a fence names (internal/cluster/succession.go), among four servers of which
 * any three may be lost. The claims: no two servers hold it at once, and no two hold it under one epoch.
 *
 * Each server has its own view of the store, which may lag, and its own verdicts of quiet. Writes are conditional on
 * the revision that the writer saw, and a fenced server's are refused. That a quiet server acts no more is what
 * lease.pml shows. A server may be removed by any other that has it quiet and sees no address of its.
 *
 * Defining one of the WITHOUT_ names takes one rule out; model_test.go shows that each is needed.
 */

#define SERVERS 4
#define NOBODY  SERVERS
#define EPOCHS  6
#define HAS(set, s) (((set) >> (s)) & 1)

typedef Store {
	byte holder; byte epoch; byte rev;
	byte fenced; byte removed;
	byte heir[SERVERS]; byte heirEpoch[SERVERS]; /* of each fence; 0 for no heir */
};

/* The store's history. It never changes the past, so a view is a place in it. */
#define STEPS 7
Store log[STEPS];
byte last;
byte seen[SERVERS];
byte quiet[SERVERS];   /* whom each server has been told is quiet */
byte stopped;          /* who acts no more */
byte holds[SERVERS];   /* the epoch, or 0 */
byte user[EPOCHS];     /* 1 + who has held the address under each epoch */

hidden byte i, holder, epoch, from;

#define VIEW log[seen[_pid]]
#define NOW  log[last]
#define ACTS (!HAS(stopped, _pid))
#define MAY_WRITE (last < STEPS - 1 && !HAS(NOW.fenced, _pid))

/* The address as the server acts on it. */
inline succeed() {
	holder = VIEW.holder; epoch = VIEW.epoch; from = NOBODY;
	if
#ifdef WITHOUT_QUIET
	:: VIEW.heirEpoch[holder] == epoch ->
#else
	:: HAS(quiet[_pid], holder) && VIEW.heirEpoch[holder] == epoch ->
#endif
		from = holder;
#ifdef WITHOUT_SKIPPING
		epoch = epoch + !HAS(VIEW.removed, VIEW.heir[from]);
#else
		epoch++;
#endif
		holder = (HAS(VIEW.removed, VIEW.heir[from]) -> from : VIEW.heir[from])
	:: else
	fi
}

inline append() {
	log[last + 1].holder = NOW.holder; log[last + 1].epoch = NOW.epoch; log[last + 1].rev = NOW.rev;
	log[last + 1].fenced = NOW.fenced; log[last + 1].removed = NOW.removed;
	for (i : 0 .. SERVERS - 1) { log[last + 1].heir[i] = NOW.heir[i]; log[last + 1].heirEpoch[i] = NOW.heirEpoch[i] }
	last++
}

inline fence(victim, to) {
	succeed(); append();
	NOW.fenced = NOW.fenced | 1 << victim;
	if
	:: holder == victim -> NOW.heir[victim] = to; NOW.heirEpoch[victim] = epoch
	:: else
	fi
}

/* Servers are lost in the order of their numbers, which loses no case, since any may be named as an heir. */
#define NEXT (HAS(NOW.fenced, 0) + HAS(NOW.fenced, 1) + HAS(NOW.fenced, 2))
#define MAY_FENCE (ACTS && MAY_WRITE && NEXT < _pid)
#define MAY_HEAR(s) (HAS(VIEW.fenced, s) && HAS(stopped, s) && !HAS(quiet[_pid], s))

inline remove(s) {
	succeed();
	if
	:: holder != s && from != s -> append(); NOW.removed = NOW.removed | 1 << s
	:: else
	fi
}
#define MAY_REMOVE(s) (ACTS && MAY_WRITE && HAS(quiet[_pid], s) && !HAS(NOW.removed, s))

hidden byte victim;

active [SERVERS] proctype server() {
	d_step { log[0].epoch = 1 }
end:	do
	:: d_step { ACTS && seen[_pid] < last -> seen[_pid]++ }
	:: d_step { ACTS && HAS(NOW.fenced, _pid) -> stopped = stopped | 1 << _pid; holds[_pid] = 0; seen[_pid] = 0; quiet[_pid] = 0 }
	:: d_step { ACTS && MAY_HEAR(0) -> quiet[_pid] = quiet[_pid] | 1 }
	:: d_step { ACTS && MAY_HEAR(1) -> quiet[_pid] = quiet[_pid] | 2 }
	:: d_step { ACTS && MAY_HEAR(2) -> quiet[_pid] = quiet[_pid] | 4 }
	:: d_step { MAY_FENCE -> victim = NEXT; fence(victim, _pid) }
	:: d_step { MAY_FENCE -> victim = NEXT; fence(victim, victim + 1) }
	:: d_step { MAY_REMOVE(0) -> remove(0) }
	:: d_step { MAY_REMOVE(1) -> remove(1) }
	:: d_step { ACTS -> succeed();
		if
		:: holder == _pid ->
			holds[_pid] = epoch;
			for (i : 0 .. SERVERS - 1) { assert(i == _pid || holds[i] == 0) }
			assert(user[epoch] == 0 || user[epoch] == 1 + _pid);
			user[epoch] = 1 + _pid
		:: else
		fi
	}
	:: d_step { ACTS && MAY_WRITE && VIEW.rev == NOW.rev -> succeed();
		if
		:: holder == _pid && from != NOBODY -> append(); NOW.holder = _pid; NOW.epoch = epoch; NOW.rev++ /* the heir confirms */
		:: HAS(quiet[_pid], holder) -> append(); NOW.holder = _pid; NOW.epoch = epoch + 1; NOW.rev++      /* no heir is left */
		:: else
		fi
	}
	od
}
