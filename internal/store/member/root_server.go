package member

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/etcdhttp"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3rpc"
	etcderrors "go.etcd.io/etcd/server/v3/etcdserver/errors"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"google.golang.org/grpc"

	"stayline/internal/base/clock"
	"stayline/internal/base/ident"
	"stayline/internal/cluster"
	"stayline/internal/store"
	"stayline/internal/store/election"
	"stayline/internal/store/etcd"
	ledgerdisk "stayline/internal/store/replica/disk"
)

// raftServer is one run of the etcd server. It is served here and not by etcd's embed package, whose stop waits
// for every stream and whose TLS needs keys on disk.
type raftServer struct {
	*etcdserver.EtcdServer
	vouching
	founding  string
	sole      bool        // It resumed as the only voter.
	fresh     bool        // It started with a new disk.
	forced    atomic.Bool // It was forced, and the store does not say so yet.
	startRev  store.Revision
	strides   strides
	ticks     chan<- time.Time
	shortcuts *election.Shortcuts
	tally     *tally
	savedMark mark // The tally's, when it started.
	// seating counts the entries that a founder's new log begins with.
	seating  uint64
	failure  *failure
	log      *rootLog
	clients  *grpc.Server
	peers    *http.Server
	listener *peerListener
	files    []io.Closer
	serving  sync.WaitGroup
}

func (m *rootLog) start(ctx context.Context, plan plan) (_ server, err error) {
	r := &raftServer{
		vouching: vouching{vouched: make(chan struct{})}, sole: plan.sole,
		founding: plan.founding, fresh: plan.fresh, strides: strides{from: plan.logStart, to: plan.logStart}, seating: uint64(len(plan.founders)),
		failure: newFailure(), log: m,
	}
	defer func() {
		if err != nil {
			r.closeFiles()
		}
	}()
	r.listener, err = listenForPeers(m.self.Endpoint.For(ident.StorePeer))
	if err != nil {
		return nil, err
	}
	r.files = append(r.files, r.listener)
	clientListener, err := listen(m.self.Endpoint.For(ident.StoreClient))
	if err != nil {
		return nil, err
	}
	r.files = append(r.files, clientListener)
	ledgerdisk.AwaitUnlocked(datadir.ToWALDir(plan.path))
	votes, err := election.OpenVoteFile(plan.path)
	if err != nil {
		return nil, err
	}
	r.files = append(r.files, votes)
	logger, releaseReaders := holdReaders(r.failure.logger(m.log))
	defer releaseReaders()
	settings := m.settings(plan, logger)
	if settings.PeerTLSInfo, err = r.peerTLS(m.client); err != nil {
		return nil, err
	}
	if err := r.failure.guard(func() (err error) {
		r.EtcdServer, err = etcdserver.NewServer(settings)
		if err == nil {
			err = r.replaceRaft(votes)
		}
		if err != nil && !r.fresh {
			err = fmt.Errorf("%w: %w", errBroken, err)
		}
		return err
	}); err != nil {
		return nil, err
	}
	r.forced.Store(plan.alone)
	r.startRev = store.Revision(r.KV().Rev())
	r.tally, r.savedMark = openTally(plan.path, r.Backend(), plan.fresh && plan.founding == "")
	if r.fresh {
		r.ForceSnapshot() // See catchUpEntries.
		r.vouch()
	}
	r.ticks = takeClock(r.EtcdServer)
	r.Start()
	r.peers = httpServer(r.shunStrangers(r.spareTheLink(etcdhttp.NewPeerHandler(settings.Logger, r.EtcdServer))), m.log)
	r.clients = v3rpc.Server(r.EtcdServer, m.client.TLS(), r.abandonAtElection, grpc.ChainUnaryInterceptor(r.holdRequests), grpc.ChainStreamInterceptor(r.holdStreams),
		grpc.StaticStreamWindowSize(etcd.Window), grpc.StaticConnWindowSize(etcd.Window), grpc.NumStreamWorkers(8), grpc.WaitForHandlers(true))
	// A member that has been removed stops by itself, and a request that then reads its closed database would crash.
	r.GoAttach(func() {
		<-r.StoppingNotify()
		r.clients.Stop()
	})
	r.serving.Go(func() { _ = r.peers.Serve(tls.NewListener(r.listener, m.client.TLS())) })
	r.serving.Go(func() { m.serveClients(ctx, r, clientListener) })
	return r, nil
}

// serveClients does not wait for etcd's own sign of readiness, which comes seven seconds late when it misses the
// answer to its first proposal. A forced member first stores its fork: until then a write would reuse a revision
// of the old history unannounced, and an archive would take the two histories for one.
func (m *rootLog) serveClients(ctx context.Context, r *raftServer, listener net.Listener) {
	for r.forced.Load() && r.storeFork(ctx, m.self) != nil {
		if !clock.Pause(ctx, retryEvery) {
			return
		}
	}
	r.forced.Store(false)
	for r.sole && r.noteStart(ctx) != nil {
		if !clock.Pause(ctx, retryEvery) {
			return
		}
	}
	_ = r.clients.Serve(listener)
}

// shunStrangers keeps a sole voter from hearing members that it has never seated. They would show that its disk is
// old, and Raft would take the two logs for one.
func (r *raftServer) shunStrangers(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		from, err := types.IDFromString(request.Header.Get("X-Server-From"))
		if own := (report{ID: r.id(), Seats: r.seats()}); err == nil && own.sole() && !own.knows(raftID(from)) && !r.IsIDRemoved(uint64(from)) {
			http.Error(w, "this member has never seated the sender", http.StatusServiceUnavailable)
			return
		}
		next.ServeHTTP(w, request)
	})
}

// status answers a client's poll without etcd's own handler. That needs the database, which a snapshot may be
// replacing, and gives up if the member has no seat.
func (r *raftServer) status() *pb.StatusResponse {
	return &pb.StatusResponse{Header: &pb.ResponseHeader{MemberId: uint64(r.id())}, Leader: r.Lead(), RaftTerm: r.Term(), IsLearner: !votes(r) || r.withheld() != ""}
}

// abandonAtElection fails a request when the leader that it was passed to is replaced. Raft drops such a
// request in silence, and its client should ask again now, not after a timeout.
func (r *raftServer) abandonAtElection(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
	if _, polled := request.(*pb.StatusRequest); polled {
		return r.status(), nil
	}
	elected := r.LeaderChangedNotify()
	if r.Lead() == 0 {
		return handle(ctx, request) // With no leader, Raft holds a request for the next one.
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		select {
		case <-elected:
			cancel(rpctypes.ErrGRPCLeaderChanged)
		case <-ctx.Done():
		}
	}()
	response, err := handle(ctx, request)
	if cause := context.Cause(ctx); err != nil && errors.Is(cause, rpctypes.ErrGRPCLeaderChanged) {
		return nil, cause
	}
	return response, err
}

// close stops the server once the duties that use it have ended. What is left of a failed one is abandoned.
func (r *raftServer) close(wait func()) error {
	_ = r.peers.Close()
	r.PauseSending()
	_ = r.failure.guard(func() error {
		r.clients.Stop()
		wait()
		r.HardStop()
		r.serving.Wait()
		return nil
	})
	r.closeFiles()
	if r.failure.err() != nil {
		// Its successor may use the same database, which every read and commit of this one needs the lock for.
		go func() { r.Backend().ReadTx().(sync.Locker).Lock() }()
	}
	return r.failure.err()
}

func (r *raftServer) closeFiles() {
	for _, file := range r.files {
		_ = file.Close()
	}
}

// settled holds once the member has just caught up with a leader that a majority follow.
func (r *raftServer) settled(ctx context.Context) bool {
	if r.alone() {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, r.log.pace().timeout())
	defer cancel()
	_, err := r.Range(ctx, &pb.RangeRequest{Key: []byte(cluster.MembersKey)})
	return err == nil
}

func (r *raftServer) id() raftID { return raftID(r.MemberID()) }

func (r *raftServer) followed() bool { return !r.fresh || r.Term() > foundingTerm }

func (r *raftServer) seats() []seat {
	var seats []seat
	for _, m := range r.Cluster().Members() {
		seats = append(seats, seatOf(m))
	}
	return seats
}

func (r *raftServer) leaderID() raftID               { return raftID(r.Lead()) }
func (r *raftServer) position() position             { return position{r.Term(), r.AppliedIndex()} }
func (r *raftServer) elected() <-chan struct{}       { return r.LeaderChangedNotify() }
func (r *raftServer) answered(member cluster.Member) { r.listener.resetStuck(member.Endpoint.Addr()) }
func (r *raftServer) alone() bool                    { return r.forced.Load() }
func (r *raftServer) guard(watch func() error) error { return r.failure.guard(watch) }

// describe can only ask etcd whether a disk was removed, and does so for each that it has heard of.
func (r *raftServer) describe(own *report) {
	own.Founding = r.founding
	own.Removed = slices.DeleteFunc(r.log.peers.mention(*own), func(id raftID) bool { return !r.IsIDRemoved(uint64(id)) })
}

func (r *raftServer) stopped() error {
	if damage := r.damage.Load(); damage != nil {
		return *damage
	}
	select {
	case <-r.StoppingNotify():
		return errRemoved
	default:
		return nil
	}
}

func (r *raftServer) promote(ctx context.Context, s seat) error {
	if _, err := r.PromoteMember(ctx, uint64(s.ID)); !errors.Is(err, etcderrors.ErrLearnerNotReady) {
		return err
	}
	return nil
}

func (r *raftServer) remove(ctx context.Context, s seat) error {
	_, err := r.RemoveMember(ctx, uint64(s.ID))
	return err
}

func (r *raftServer) duties() []func(context.Context) {
	step := func(ctx context.Context, lastHeard learners) error { return r.log.reconcileOnce(ctx, r, lastHeard) }
	return []func(context.Context){
		r.runClock, r.hurryFirstElection, r.keepSaving, r.followStrides, r.syncSnapshots, r.runTally, r.keepComparing, r.vouchIfLeading,
		func(ctx context.Context) { r.log.reconcile(ctx, r, step) },
		func(ctx context.Context) { r.log.tidy(ctx, r) },
	}
}
