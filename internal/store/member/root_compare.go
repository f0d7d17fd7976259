package member

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"stayline/internal/base/clock"
	"stayline/internal/cluster"
	"stayline/internal/store"
)

// etcd's database has no checksums, and a tally misses some damage, so members compare theirs: before one that has read
// its disk answers any client, and then regularly.

const (
	compareEvery = 20 * time.Second
	// compareShare keeps the comparisons of a large store to a small part of the time.
	compareShare    = 200
	comparePatience = time.Minute
)

// errOutvoted proves less than other damage does, since no check of its own has failed.
var errOutvoted = fmt.Errorf("%w: its database differs", errBroken)

// vouching is what the comparisons of one run have found.
type vouching struct {
	vouched chan struct{} // Closed once clients may read.
	once    sync.Once
	doubt   atomic.Pointer[string]
	damage  atomic.Pointer[error]
	reading atomic.Int64 // How long the last digest took to read the database.
}

func (v *vouching) vouch() { v.once.Do(func() { close(v.vouched) }) }

// doubts notes a reason, and reports whether it is a new one.
func (v *vouching) doubts(reason string) bool {
	before := v.doubt.Swap(&reason)
	return before == nil || *before != reason
}

func (v *vouching) withheld() string {
	select {
	case <-v.vouched:
		return ""
	default:
	}
	if doubt := v.doubt.Load(); doubt != nil {
		return *doubt
	}
	return "comparing its copy with the others'"
}

func (v *vouching) await(ctx context.Context) error {
	select {
	case <-v.vouched:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// holdRequests lets only a starting member's proof through at first, since its copy may be the one that decides.
func (v *vouching) holdRequests(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
	_, reads := request.(*pb.RangeRequest)
	if txn, is := request.(*pb.TxnRequest); reads || is && !isProof(txn) {
		if err := v.await(ctx); err != nil {
			return nil, err
		}
	}
	return handle(ctx, request)
}

func (v *vouching) holdStreams(server any, stream grpc.ServerStream, _ *grpc.StreamServerInfo, handle grpc.StreamHandler) error {
	if err := v.await(stream.Context()); err != nil {
		return err
	}
	return handle(server, stream)
}

// vouchIfLeading keeps the store up when two copies differ and no third can decide, or a comparison takes long.
func (r *raftServer) vouchIfLeading(ctx context.Context) {
	for led := time.Now(); r.withheld() != "" && clock.Pause(ctx, retryEvery); {
		if !leads(r) {
			led = time.Now()
		} else if time.Since(led) > leastPatience {
			r.vouch()
		}
	}
}

func (r *raftServer) keepComparing(ctx context.Context) {
	for pause, hopeful := time.Duration(0), time.Now(); clock.Pause(ctx, pause); {
		if pause = retryEvery; r.Lead() == 0 {
			hopeful = time.Now()
			continue
		}
		began := time.Now()
		err := r.compare(ctx)
		// A damaged revision leaves nothing to compare, however well the member keeps up.
		if err == nil || r.withheld() == "" || r.doubt.Load() != nil || time.Since(hopeful) > time.Second && !r.settled(ctx) {
			hopeful = time.Now()
		} else if began.Sub(hopeful) > compareEvery {
			err = fmt.Errorf("%w: its database cannot be compared: %w", errBroken, err)
		}
		switch {
		case err == nil:
			r.vouch()
			pause = compareShare * min(time.Duration(r.reading.Load()), r.longestReading())
			r.awaitCopy(ctx, compareEvery-pause)
		case errors.Is(err, errBroken):
			r.damage.Store(&err)
			return
		case errors.Is(err, errFlawed):
			pause = max(time.Second, 10*time.Since(began))
		case r.withheld() == "":
			pause = compareEvery
		default:
			pause += min(time.Since(began), time.Second)
		}
	}
}

// longestReading is what a digest of a database of this size may take, unless the process stalls.
func (r *raftServer) longestReading() time.Duration {
	return comparePatience * time.Duration(r.Backend().Size()>>20) / (quota >> 20)
}

// awaitCopy waits for up to so long, but only a second once the database is a copy, which has no say until it is compared.
func (r *raftServer) awaitCopy(ctx context.Context, longest time.Duration) {
	for began := time.Now(); time.Since(began) < longest; {
		if !clock.Pause(ctx, time.Second) || r.tally.isCopied(r.Backend()) {
			return
		}
	}
}

// compare returns nil if another voter holds the same or none holds better. It returns errBroken if two others that
// are no copies agree against it, or if it is flawed and the others can do without it.
func (r *raftServer) compare(ctx context.Context) error {
	others := membersOf(slices.DeleteFunc(voters(r.seats()), func(s seat) bool { return s.ID == r.id() }))
	if len(others) == 0 {
		return nil
	}
	database := r.Backend() // A snapshot may replace it meanwhile, and the revision is of this one.
	rev := store.Revision(r.KV().Rev())
	own, err := r.digest(ctx, rev)
	if err != nil {
		return err
	}
	answers := map[cluster.Member]digest{}
	for member, theirs := range askDigest.Each(ctx, r.log.client.Probe(), others, r.log.pace().patience()+r.longestReading(), rev) {
		if lags := func() bool { return store.Revision(r.KV().Rev()) < theirs.Reached }; lags() && !r.settled(ctx) {
			continue
		} else if lags() {
			theirs.Sum = ^own.Sum // It has applied as much as that member, with another outcome.
		}
		if answers[member] = theirs; own.confirmedBy(theirs) {
			if r.vouch(); !own.Copied {
				return nil
			}
		}
	}
	var (
		same, confirmed      = 0, false
		alike                []digest // Those that are flawed and have its sum.
		differing, witnesses = map[checksum][]string{}, map[checksum]int{}
	)
	for member, theirs := range answers {
		switch {
		case theirs.Sum == own.Sum:
			if same, confirmed = same+1, confirmed || own.confirmedBy(theirs); theirs.Flawed {
				alike = append(alike, theirs)
			}
		case !theirs.Flawed:
			if differing[theirs.Sum] = append(differing[theirs.Sum], string(member.Name)); !theirs.Copied {
				witnesses[theirs.Sum]++
			}
		}
	}
	switch {
	case same == len(others):
		r.tally.accept(database, rev, own.Sum)
		return nil
	case (own.Flawed || len(alike) > 0 && !confirmed) && len(differing) == 0 && len(answers) < len(others):
		if len(answers) > 0 {
			r.doubts(errFlawed.Error() + ", and a voter that may hold a sound copy has not answered")
		}
		return errFlawed
	case confirmed, len(answers) > 0 && len(differing) == 0:
		return nil // No better copy is known.
	case len(answers) > 0 && own.Flawed:
		return r.giveWay(ctx, own, answers)
	// It shares a flaw if it is a copy, or if the other's tally and a third member agree on what both should hold.
	case slices.ContainsFunc(alike, func(theirs digest) bool { return own.Copied || !theirs.Copied && differing[theirs.Due] != nil }):
		r.tally.reject()
		return errFlawed
	}
	for sum, names := range differing {
		if witnesses[sum] > 1 || witnesses[sum] == 1 && len(names) > 1 && own.Copied {
			return fmt.Errorf("%w from those of %s at revision %d", errOutvoted, strings.Join(names, " and "), rev)
		}
	}
	for _, names := range differing {
		doubt := fmt.Sprintf("its database differs from that of %s, and no third member can say which is damaged", names[0])
		if r.doubts(doubt) {
			r.log.log.Error("two copies of the store differ", "member", names[0], "revision", rev)
		}
		return errors.New(doubt)
	}
	return errors.New("no other member has that revision")
}

var errFlawed = errors.New("a value in its database is damaged")

// giveWay is for a flawed copy beside a sound one. It is given up once a sound member leads, from which the next is
// copied, and the others are a majority. Flawed members go one at a time, so that they stay one.
func (r *raftServer) giveWay(ctx context.Context, own digest, answers map[cluster.Member]digest) error {
	if r.doubts(errFlawed.Error() + ", and it waits until the others can do without it") {
		r.log.log.Error("this member's copy of the store is damaged")
	}
	all, soundLeader, first := voters(r.seats()), false, true
	for _, s := range all {
		switch theirs, answered := answers[s.Member]; {
		case !answered:
		case theirs.Flawed:
			first = first && r.id() < s.ID
		case theirs.Sum == own.Sum:
			first = false // It has copied the flaw, and can learn that only from this member.
		case leads(r):
			handing, cancel := context.WithTimeout(ctx, r.log.pace().timeout())
			r.transfer(handing, s.ID)
			cancel()
		case s.ID == r.leaderID():
			soundLeader = true
		}
	}
	if soundLeader && first && len(answers) >= store.Majority(len(all)) {
		return fmt.Errorf("%w: %w", errBroken, errFlawed)
	}
	return errFlawed
}
