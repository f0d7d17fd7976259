/*
 * The loan of a lost holder's address to a standby (internal/cluster/lease/grantor_loans.go, internal/server/standby):
 * one holder, two standbys and three grantors. The claims: of holder, standbys and heir no two relay at once, and no
 * standby relays a call whose ends have been told that it is held, transferred or ended.
 *
 * Anything may happen at any time, or never. A grantor lends for no reason at all, since a wrong loan must be harmless,
 * and it restarts any number of times and then remembers nothing. Answers take no time, as in lease.pml, which also has
 * the changes of members. The fence names standby 0 as the heir, or a server that is no standby.
 *
 * Defining one of the WITHOUT_ names takes one rule out; model_test.go shows that each is needed.
 */

#define GRANTORS 3
#define GRANT    1 /* ticks */
#define LOAN     2
#define HOLDER   2 /* The standbys are 0 and 1. */
#define OTHER    3
#define NOBODY   4
#define HAS(set, i)   (((set) >> (i)) & 1)
#define MAJORITY(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) >= 2)

/* What each grantor remembers. */
byte grant[GRANTORS], loan[GRANTORS], lentTo[GRANTORS], assumed[GRANTORS];
byte seesFence, seesStruck;

/* What the servers have been promised: ticks left at each grantor, for the standbys and the holder. */
byte promised[3 * GRANTORS];
#define LEFT(who, g) promised[3 * (who) + (g)]
#define MAY_ACT(who) MAJORITY((LEFT(who, 0) > 0) | (LEFT(who, 1) > 0) << 1 | (LEFT(who, 2) > 0) << 2)

byte heir = NOBODY;  /* as the fence names it */
byte quiet;          /* the grantors that have called the holder quiet */
bool struck;         /* the holder has recorded its standbys without standby 1 */
byte saidStruck;     /* the grantors that have told the holder so */
bool told;           /* an end has been told that the audio is cut */
byte bridges = 3;    /* the standbys whose copy still has the audio */

hidden byte i, j;

#define ACTS(s)   (MAY_ACT(s) && HAS(bridges, s))
#define HEIR_ACTS MAJORITY(quiet)

inline check() {
	assert(MAY_ACT(HOLDER) + ACTS(0) + ACTS(1) <= 1);
	assert(!HEIR_ACTS || !MAY_ACT(HOLDER) && !ACTS(1) && (heir == 0 || !ACTS(0)));
	assert(!told || !ACTS(0) && !ACTS(1))
}

#ifdef WITHOUT_BARRING
#define BARRED(g) false
#else
#define BARRED(g) (loan[g] > 0 || assumed[g] > 0)
#endif

#ifdef WITHOUT_OUTWAITING
#define RUN_OUT(g) true
#else
#define RUN_OUT(g) (grant[g] == 0)
#endif

#ifdef WITHOUT_ONE_LOAN
#define FREE(g, s) true
#else
#define FREE(g, s) (loan[g] == 0 || lentTo[g] == s)
#endif

#ifdef WITHOUT_NAMING
#define NAMED(g, s) true
#else
#define NAMED(g, s) (!HAS(seesFence, g) || heir == s)
#endif

#ifdef WITHOUT_LOANS_OVER
#define LOANS_OVER(g) true
#else
#define LOANS_OVER(g) (assumed[g] == 0 && (loan[g] == 0 || lentTo[g] == heir))
#endif

#ifdef WITHOUT_NO_LOAN
#define MAY_SAY(g) true
#else
#define MAY_SAY(g) (loan[g] == 0 && assumed[g] == 0)
#endif

#define MAY_LEND(g, s) (RUN_OUT(g) && assumed[g] == 0 && FREE(g, s) && NAMED(g, s) && (s == 0 || !HAS(seesStruck, g)))

inline lend(g, s) { loan[g] = LOAN; lentTo[g] = s; LEFT(s, g) = LOAN; check() }

active [GRANTORS] proctype grantor() {
end:	do
	:: d_step { !HAS(seesFence, _pid) && !BARRED(_pid) -> grant[_pid] = GRANT; LEFT(HOLDER, _pid) = GRANT; check() }
	:: d_step { MAY_LEND(_pid, 0) -> lend(_pid, 0) }
	:: d_step { MAY_LEND(_pid, 1) -> lend(_pid, 1) }
	:: d_step { heir != NOBODY -> seesFence = seesFence | 1 << _pid }
	:: d_step { struck -> seesStruck = seesStruck | 1 << _pid }
	:: d_step { HAS(seesStruck, _pid) && MAY_SAY(_pid) -> saidStruck = saidStruck | 1 << _pid }
	:: d_step { HAS(seesFence, _pid) && grant[_pid] == 0 && LOANS_OVER(_pid) -> quiet = quiet | 1 << _pid; check() }
	:: d_step { /* It restarts, with a view no older than its last. */
		grant[_pid] = GRANT; loan[_pid] = 0; lentTo[_pid] = 0;
#ifndef WITHOUT_ASSUMED_LOAN
		assumed[_pid] = LOAN
#endif
	}
	od
}

#if defined(WITHOUT_CONFIRMING)
#define MAY_TELL true
#elif defined(WITHOUT_KNOWING)
#define MAY_TELL (!HAS(bridges, 0) && (!HAS(bridges, 1) || struck))
#else
#define MAY_TELL (!HAS(bridges, 0) && (!HAS(bridges, 1) || MAJORITY(saidStruck)))
#endif

active proctype world() {
	bool fences; /* A run has the fence or the copies. Both together have ten times the states, and passed too. */
	if
	:: fences = true
	:: skip
	fi;
	do
	:: d_step { fences && heir == NOBODY -> heir = 0 }
	:: d_step { fences && heir == NOBODY -> heir = OTHER }
	:: d_step { !fences -> struck = true }
	:: d_step { !fences -> bridges = bridges & 2 }
	:: d_step { !fences -> bridges = bridges & 1 }
	:: d_step { MAY_ACT(HOLDER) && MAY_TELL -> told = true; check() }
	:: d_step {
		for (i : 0 .. GRANTORS - 1) {
			grant[i] = grant[i] - (grant[i] > 0);
			assumed[i] = assumed[i] - (assumed[i] > 0);
			loan[i] = loan[i] - (loan[i] > 0);
			lentTo[i] = (loan[i] > 0 -> lentTo[i] : 0);
			for (j : 0 .. HOLDER) { LEFT(j, i) = LEFT(j, i) - (LEFT(j, i) > 0) }
		}
		skip
	}
	od
}
