/*
 * The lease and fencing protocol of internal/cluster/lease: one holder, its successor, and four grantors of which
 * three are members at first. The claim: the successor never acts while the holder still may.
 *
 * Anything may happen at any time, or never: that covers loss, delay, reordering and freezes. The fence is
 * written for no reason at all, since a wrong report must be harmless. Grantors and the holder restart any number
 * of times, the lease gets longer and shorter, and the member list changes, in the same run.
 *
 * Three simplifications each give the adversary more, not less:
 *   - A renewal and its acknowledgement take no time. A slower one ends no later at the holder, which counts
 *     from the sending, and no earlier at the grantor, which counts from the receipt.
 *   - Whatever a grantor could report, the successor has heard, and keeps.
 *   - A grantor records an installed list as soon as it may.
 * Clocks tick together here. The simulation in internal/sim gives them different rates.
 *
 * Defining one of the WITHOUT_ names takes one rule out; model_test.go shows that each is needed.
 */

#define GRANTORS 4
#define LEASE    2 /* ticks, at the longest; any renewal may ask for 1 */
#ifndef CHANGES
#define CHANGES  2 /* at most 3 */
#endif
#define NEVER    255

#define MEMBER(g, v)      ((members[v] >> (g)) & 1)
#define COUNT(set)        (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1))
#define MAJORITY(set, v)  (2 * COUNT((set) & members[v]) > COUNT(members[v]))

/* The store's log holds the member changes, and the fence after the first fencedAfter of them. */
#define LOG_LENGTH  (version + (fencedAfter != NEVER))
#define FENCED(g)   (applied[g] > fencedAfter)
#define VERSION(g)  (applied[g] - FENCED(g))

byte members[4];           /* a set of grantors for each version */
byte version;
byte fencedAfter = NEVER;
byte installed;            /* the grantors that have recorded this version */

byte applied[GRANTORS];    /* how much of the log the grantor has seen */
byte grant[GRANTORS];      /* ticks left of its last grant */
byte older[GRANTORS];      /* ticks left of its grants under earlier versions */
byte checked;              /* WITHOUT_ONE_LOCK: grantors between their check and their grant */

byte holderVersion;
byte promised[GRANTORS];   /* ticks left of each acknowledged renewal, under holderVersion */
byte lease;                /* ticks for which the holder may act */

byte quiet[CHANGES + 1];   /* for each version, the grantors that the successor counts */
byte ranOut;               /* WITHOUT_ONE_REPORT: grantors that once said that their grant had run out */
bool takenOver;

hidden byte i, j, set;

/* Clears what can have no more effect, which only makes the search smaller. */
inline forget() {
	installed = (version == CHANGES || MAJORITY(installed, version) -> 15 : installed);
	for (i : 0 .. GRANTORS - 1) {
		promised[i] = (promised[i] > lease -> promised[i] : 0);
		older[i] = (VERSION(i) == version && !(installed >> i & 1) -> older[i] : 0)
	}
	for (j : 0 .. version) { quiet[j] = (takenOver -> 0 : quiet[j]) }
	skip
}

/* What follows from every step. */
inline settle() {
	for (j : 1 .. LEASE) {
		set = 0;
		for (i : 0 .. GRANTORS - 1) { set = set | (promised[i] >= j) << i }
		lease = (j > lease && MAJORITY(set, holderVersion) -> j : lease)
	}
	for (i : 0 .. GRANTORS - 1) {
#ifdef WITHOUT_ONE_REPORT
		ranOut = ranOut | (grant[i] == 0) << i;
		set = (FENCED(i) && (ranOut >> i & 1)) << i;
#else
		set = (FENCED(i) && grant[i] == 0) << i;
#endif
		quiet[VERSION(i)] = quiet[VERSION(i)] | set & members[VERSION(i)];
		installed = installed | (older[i] == 0 && VERSION(i) == version) << i & members[version]
	}
	for (j : 0 .. version) { takenOver = takenOver || MAJORITY(quiet[j], j) }
	assert(!(takenOver && lease > 0));
	forget()
}

inline acknowledge(g, length) {
#if defined(WITHOUT_EXTENDING)
	grant[g] = (grant[g] == 0 -> length : grant[g]);
#elif defined(WITHOUT_LONGEST)
	grant[g] = length;
#else
	grant[g] = (grant[g] > length -> grant[g] : length);
#endif
	promised[g] = (promised[g] > length -> promised[g] : length)
}

inline restart(g) {
	checked = checked & ~(1 << g);
#if defined(WITHOUT_ASSUMED_LEASE)
	grant[g] = 0;
#elif defined(WITHOUT_ASSUMED_LONGEST)
	grant[g] = 1;
#else
	grant[g] = LEASE;
#endif
	older[g] = grant[g]
}

inline catchUpTo(g, position) {
	j = VERSION(g);
	applied[g] = position;
#ifndef WITHOUT_OUTWAITING
	older[g] = (VERSION(g) != j -> grant[g] : older[g])
#endif
}

#ifdef WITHOUT_VERSION
#define WILLING(g) (MEMBER(g, holderVersion) && !FENCED(g))
#else
#define WILLING(g) (MEMBER(g, holderVersion) && !FENCED(g) && VERSION(g) == holderVersion)
#endif

active [GRANTORS] proctype grantor() {
end:	do
#ifdef WITHOUT_ONE_LOCK
	:: d_step { WILLING(_pid) -> checked = checked | 1 << _pid }
	:: d_step { checked >> _pid & 1 -> checked = checked & ~(1 << _pid); acknowledge(_pid, LEASE); settle() }
#else
	:: d_step { WILLING(_pid) -> acknowledge(_pid, LEASE); settle() }
	:: d_step { WILLING(_pid) -> acknowledge(_pid, 1); settle() }
#endif
	:: d_step { applied[_pid] < LOG_LENGTH -> catchUpTo(_pid, applied[_pid] + 1); settle() }
	:: d_step { members[0] -> restart(_pid); settle() } /* of its process alone, which the member gives its last view */
	:: d_step { members[0] -> restart(_pid);            /* of the member */
#ifdef WITHOUT_CATCHING_UP
		applied[_pid] = 0;
#else
		applied[_pid] = LOG_LENGTH;
#endif
		settle()
	}
	od
}

#ifdef WITHOUT_WAITING
#define MAY_CHANGE (version < CHANGES)
#else
#define MAY_CHANGE (version < CHANGES && MAJORITY(installed, version))
#endif

active proctype world() {
	/* Grantor 3 replaces grantor 0, by adding first or by removing first; then one more change follows. */
	if
	:: d_step { members[0] = 7; members[1] = 15; members[2] = 14; members[3] = 12 }
	:: d_step { members[0] = 7; members[1] = 6; members[2] = 14; members[3] = 15 }
	fi;
	do
	:: d_step { MAY_CHANGE -> version++; installed = 0 }
	:: d_step { fencedAfter == NEVER -> fencedAfter = version }
	:: d_step { holderVersion < version ->
		holderVersion++;
		checked = 0;
		for (i : 0 .. GRANTORS - 1) { promised[i] = 0 }
		skip
	}
	:: d_step { /* The warden is started again. It knows of no grant, and the gate keeps its deadline. */
		for (i : 0 .. GRANTORS - 1) { promised[i] = 0 }
		skip
	}
	:: d_step {
		lease = lease - (lease > 0);
		for (i : 0 .. GRANTORS - 1) {
			grant[i] = grant[i] - (grant[i] > 0);
			older[i] = older[i] - (older[i] > 0);
			promised[i] = promised[i] - (promised[i] > 0)
		}
		checked = 0;
		settle()
	}
	od
}
