package member

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"google.golang.org/grpc"

	"stayline/internal/base/clock"
	"stayline/internal/cluster"
	"stayline/internal/store"
	"stayline/internal/store/probe"
)

// etcd's database has no checksums, so members compare theirs: before one that has read its disk answers any client,
// and then regularly.

const (
	// askDigest is answered with a hash of every key and value as of a revision.
	askDigest probe.Method[store.Revision, digest] = "/member/digest"

	compareEvery = 20 * time.Second
	// compareShare keeps the comparisons of a large store to a small part of the time.
	compareShare    = 200
	comparePatience = time.Minute
	digestPage      = 64
)

type digest struct {
	Sum [sha256.Size]byte `cbor:"1,keyasint"`
	// Flawed says that a value fails its own check. Such a copy outvotes nobody, however many were made of it.
	Flawed bool `cbor:"2,keyasint,omitempty"`
}

// errOutvoted proves less than other damage does: the two that agree may have one flaw, copied from one to the other.
var errOutvoted = fmt.Errorf("%w: its database differs", errBroken)

// vouching is what the comparisons of one run have found.
type vouching struct {
	vouched chan struct{} // Closed once clients may read.
	once    sync.Once
	doubt   atomic.Pointer[string]
	damage  atomic.Pointer[error]
}

func (v *vouching) vouch() { v.once.Do(func() { close(v.vouched) }) }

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
		} else if time.Since(led) > storePatience {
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
			pause = max(compareEvery, compareShare*time.Since(began))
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

// compare returns nil if another voter holds the same or none holds better. It returns errBroken if two others agree
// against it, or if it is flawed and the others can do without it.
func (r *raftServer) compare(ctx context.Context) error {
	others := membersOf(slices.DeleteFunc(voters(r.seats()), func(s seat) bool { return s.ID == r.id() }))
	if len(others) == 0 {
		return nil
	}
	rev := store.Revision(r.KV().Rev())
	own, err := r.digest(ctx, rev)
	if err != nil {
		return err
	}
	answers, differing := map[cluster.Member]digest{}, map[digest][]string{}
	for member, theirs := range askDigest.Each(ctx, r.log.client.Probe(), others, storePatience+comparePatience*time.Duration(r.Backend().Size()>>20)/(quota>>20), rev) {
		if theirs == own && !own.Flawed {
			return nil
		}
		if answers[member] = theirs; !theirs.Flawed && theirs.Sum != own.Sum {
			differing[theirs] = append(differing[theirs], string(member.Name))
		}
	}
	switch {
	case len(answers) > 0 && len(differing) == 0:
		return nil // No better copy is known.
	case len(answers) > 0 && own.Flawed:
		return r.giveWay(ctx, answers)
	}
	for _, names := range differing {
		if len(names) > 1 {
			return fmt.Errorf("%w from those of %s at revision %d", errOutvoted, strings.Join(names, " and "), rev)
		}
	}
	for _, names := range differing {
		doubt := fmt.Sprintf("its database differs from that of %s, and no third member can say which is damaged", names[0])
		if r.doubt.Swap(&doubt) == nil {
			r.log.log.Error("two copies of the store differ", "member", names[0], "revision", rev)
		}
		return errors.New(doubt)
	}
	if leader, known := leaderOf(r); known && !leads(r) && r.cannotCompare(ctx, leader.Member) || leads(r) && r.cannotCompare(ctx, others[0]) {
		return nil
	}
	return errors.New("no other member has that revision")
}

var errFlawed = errors.New("a value in its database is damaged")

// giveWay is for a flawed copy beside a sound one. It is given up once a sound member leads, from which the next is
// copied, and the others are a majority. Flawed members go one at a time, so that they stay one.
func (r *raftServer) giveWay(ctx context.Context, answers map[cluster.Member]digest) error {
	if doubt := errFlawed.Error() + ", and it waits until the others can do without it"; r.doubt.Swap(&doubt) == nil {
		r.log.log.Error("this member's copy of the store is damaged")
	}
	all, soundLeader, first := voters(r.seats()), false, true
	for _, s := range all {
		switch theirs, answered := answers[s.Member]; {
		case !answered:
		case theirs.Flawed:
			first = first && r.id() < s.ID
		case leads(r):
			handing, cancel := context.WithTimeout(ctx, electionTicks*heartbeat)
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

// cannotCompare reports whether a member runs a build that gives no digests.
func (r *raftServer) cannotCompare(ctx context.Context, member cluster.Member) bool {
	ctx, cancel := context.WithTimeout(ctx, quickPatience)
	defer cancel()
	_, err := askDigest.Call(ctx, r.log.client.Probe(), member.Endpoint, -1)
	return errors.Is(err, probe.ErrUnknownMethod)
}

func (l *rootLog) answerDigest(ctx context.Context, rev store.Revision) (digest, error) {
	if r, runs := l.running().(*raftServer); runs {
		return r.digest(ctx, rev)
	}
	return digest{}, errStopped
}

// digest reads a page at a time, so that no write waits for it, and ends before etcd closes its database.
func (r *raftServer) digest(ctx context.Context, rev store.Revision) (digest, error) {
	type outcome struct {
		sum digest
		err error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	done := make(chan outcome, 1)
	r.GoAttach(func() {
		sum, err := r.hashKeys(ctx, int64(rev))
		done <- outcome{sum, err}
	})
	select {
	case o := <-done:
		return o.sum, o.err
	case <-r.StoppingNotify():
		return digest{}, errStopped
	case <-ctx.Done():
		return digest{}, ctx.Err()
	}
}

func (r *raftServer) hashKeys(ctx context.Context, rev int64) (digest, error) {
	if rev <= 0 {
		return digest{}, errors.New("no such revision")
	}
	// The member that asks may have applied the revision a moment sooner.
	for asked := time.Now(); r.KV().Rev() < rev && time.Since(asked) < quickPatience && ctx.Err() == nil; {
		clock.Pause(ctx, time.Millisecond)
	}
	hash, flawed := sha256.New(), false
	for from := []byte{0}; ; {
		page, err := r.KV().Range(ctx, from, []byte{}, mvcc.RangeOptions{Rev: rev, Limit: digestPage})
		if err != nil {
			return digest{}, err
		}
		for _, kv := range page.KVs {
			_, _ = fmt.Fprintln(hash, len(kv.Key), len(kv.Value), kv.ModRevision, kv.CreateRevision, kv.Version, kv.Lease)
			hash.Write(kv.Key)
			hash.Write(kv.Value)
			flawed = flawed || r.log.intact != nil && !r.log.intact(store.Entry{Key: string(kv.Key), Value: kv.Value})
		}
		if len(page.KVs) < digestPage {
			return digest{[sha256.Size]byte(hash.Sum(nil)), flawed}, nil
		}
		// A damaged key must not lead back.
		next := append(slices.Clone(page.KVs[digestPage-1].Key), 0)
		if slices.Compare(next, from) <= 0 {
			return digest{[sha256.Size]byte(hash.Sum(nil)), flawed}, nil
		}
		from = next
	}
}
