/*
 * A takeover with no store on its path. The heir is named in advance and keeps a copy of each anchor. It starts the
 * audio from that copy once a majority of grantors have withdrawn the holder's lease on their own disks.
 *
 * The claims: heir and holder never act at once, and the heir never bridges a call whose ends have been told that it
 * is held, transferred or ended. Anything may happen at any time, or never.
 *
 * WITHOUT_DISK lets a restarted grantor forget. WITHOUT_WAITING lets the owner answer an end before the heir has
 * confirmed its copy. Each breaks a claim.
 */

#define GRANTORS 3
#define LEASE    2 /* ticks */
#define MAJORITY(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) >= 2)

byte grant[GRANTORS];   /* ticks left of each grantor's last grant */
byte withdrawn, said;   /* the grantors that grant no more, and those whose word of that the heir has */

bool talking = true;    /* what the ends have been told */
bool wanted = true;     /* what the owner is about to tell them */
bool copy = true;       /* what the heir's anchors would do */
bool started;

#define HOLDS MAJORITY((grant[0] > 0) | (grant[1] > 0) << 1 | (grant[2] > 0) << 2)

active [GRANTORS] proctype grantor() {
end:	do
	:: d_step { !(withdrawn >> _pid & 1) -> grant[_pid] = LEASE }
	:: d_step { grant[_pid] == 0 -> withdrawn = withdrawn | 1 << _pid }
	:: d_step { withdrawn >> _pid & 1 -> said = said | 1 << _pid }
#ifdef WITHOUT_DISK
	:: d_step { withdrawn = withdrawn & ~(1 << _pid) }
#endif
	od
}

active proctype owner() {
end:	do
	:: d_step { HOLDS && wanted == talking -> wanted = !talking }
#ifdef WITHOUT_WAITING
	:: d_step { HOLDS -> talking = wanted }
#else
	:: d_step { HOLDS && (wanted || !copy) -> talking = wanted }
#endif
	od
}

active proctype heir() {
end:	do
	/* A copy stops bridging before the ends are told, and starts again only after. */
	:: d_step { !started && !wanted -> copy = false }
	:: d_step { !started && wanted && talking -> copy = true }
	:: d_step { MAJORITY(said) -> started = true }
	:: d_step { started -> assert(!HOLDS); assert(talking || !copy) }
	od
}

active proctype clock() {
end:	do
	:: d_step { grant[0] = grant[0] - (grant[0] > 0); grant[1] = grant[1] - (grant[1] > 0); grant[2] = grant[2] - (grant[2] > 0) }
	od
}
