// Package member runs one voter of the store, an embedded etcd server, and everything that keeps it fit to
// vote: the proof that its disk is current, joining and leaving, quick elections, and upkeep.
//
// A member never ends the process. When its disk is full, old or broken it stops voting, says why, and
// comes back by itself as soon as that is safe.
package member

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"stayline/internal/base/clock"
	"stayline/internal/base/ident"
	"stayline/internal/cluster"
	"stayline/internal/store/etcd"
)

// firstLeaderPatience is how long a new disk waits for a leader. It holds nothing yet, so it can start over.
const firstLeaderPatience = 10 * time.Second

// Config describes a member. Its name, endpoint and keys are those of Store.
type Config struct {
	Store *etcd.Client
	// Founders start a new cluster together, once all of them have found their disks empty.
	// Any other member joins through them.
	Founders []cluster.Member
	DataDir  string
	Archive  Archive // Optional.
	// Serve, if set, adds further methods to the probe port.
	Serve func(*http.ServeMux)
	// History is how long the store keeps past changes at least, and half of the most: 90 s if 0.
	History time.Duration
	Log     *slog.Logger
}

// Archive is the member's copy of the call records.
type Archive interface {
	// Serve adds the archive's methods to the member's probe port.
	Serve(mux *http.ServeMux)
	// HeldBy returns an error unless a majority of these members hold every record that has left the store.
	HeldBy(ctx context.Context, members []cluster.Member) error
}

// Member is a running member.
type Member struct {
	config Config
	self   cluster.Member
	dir    string
	log    *slog.Logger
	cancel context.CancelFunc
	tasks  sync.WaitGroup

	peers  *peers
	health health
	// disk is what the stopped member's disk holds, and nil while that is not known.
	disk    atomic.Pointer[disk]
	raft    atomic.Pointer[raftServer] // nil while it does not run.
	waiting atomic.Pointer[string]
}

// Start returns once the probe port is open. The member then founds, joins or resumes in the background,
// until ctx ends or Close is called.
func Start(ctx context.Context, config Config) (*Member, error) {
	m := &Member{config: config, self: config.Store.Self(), dir: storeDir(config.DataDir), log: config.Log, peers: newPeers()}
	if err := os.MkdirAll(m.dir, 0o700); err != nil {
		return nil, err
	}
	listener, err := net.Listen("tcp", m.self.Endpoint.For(ident.MemberProbe).String())
	if err != nil {
		return nil, err
	}
	mux := http.NewServeMux()
	exchange.Serve(mux, m.answer)
	if config.Archive != nil {
		config.Archive.Serve(mux)
	}
	if config.Serve != nil {
		config.Serve(mux)
	}
	server := m.httpServer(mux)
	ctx, m.cancel = context.WithCancel(ctx)
	m.tasks.Go(func() { _ = server.Serve(tls.NewListener(listener, config.Store.TLS())) })
	m.tasks.Go(func() {
		<-ctx.Done()
		_ = server.Close()
	})
	m.tasks.Go(func() { m.health.watch(ctx, m.dir) })
	m.tasks.Go(func() { m.supervise(ctx) })
	return m, nil
}

func storeDir(dataDir string) string { return filepath.Join(dataDir, "store") }

func (m *Member) httpServer(handler http.Handler) *http.Server {
	return &http.Server{
		Handler: handler, ReadHeaderTimeout: 10 * time.Second, IdleTimeout: time.Minute,
		ErrorLog: slog.NewLogLogger(m.log.Handler(), slog.LevelDebug),
	}
}

// Close stops the member without handing leadership away, and waits until its disk and ports are free.
func (m *Member) Close() {
	m.cancel()
	m.tasks.Wait()
}

// Waiting says why the member does not vote. It is empty when it does.
func (m *Member) Waiting() string {
	if reason := m.waiting.Load(); reason != nil {
		return *reason
	}
	return "starting"
}

func (m *Member) wait(reason string) {
	if m.Waiting() == reason {
		return
	}
	m.waiting.Store(&reason)
	if reason == "" {
		voting.Set(1)
		m.log.Info("store member votes")
		return
	}
	voting.Set(0)
	m.log.Warn("store member does not vote", "reason", reason)
}

// supervise runs one etcd server after another, each only after its disk has been judged.
func (m *Member) supervise(ctx context.Context) {
	var broken error
	for ctx.Err() == nil {
		found := &disk{Problem: broken}
		if broken == nil {
			found = readDisk(m.dir, m.log)
		}
		m.disk.Store(found)
		plan, err := m.decide(ctx, found)
		if err != nil {
			return
		}
		err = m.run(ctx, plan)
		if broken = nil; errors.Is(err, errBroken) {
			broken = err
		}
		if ctx.Err() == nil {
			m.wait(err.Error())
			clock.Pause(ctx, retryEvery)
		}
	}
}

// run serves until ctx ends or the server has to stop, and returns the cause.
func (m *Member) run(ctx context.Context, plan plan) error {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	server, err := m.startRaft(ctx, plan, stop)
	if err != nil {
		return err
	}
	m.raft.Store(server)
	var duties sync.WaitGroup
	for _, duty := range []func(context.Context, *raftServer){m.greetPeers, m.watchLeader, m.resignIfSlow, m.reconcile, m.tidy} {
		duties.Go(func() { duty(ctx, server) })
	}
	stop(server.failure.guard(func() error { return m.watchFitness(ctx, server) }))
	m.disk.Store(nil)
	m.raft.Store(nil)
	server.close(&duties)
	return cmp.Or(server.failure.err(), context.Cause(ctx))
}

// watchFitness returns when the server must stop.
func (m *Member) watchFitness(ctx context.Context, server *raftServer) error {
	for led := time.Now(); clock.Pause(ctx, retryEvery); {
		select {
		case <-server.StoppingNotify():
			return errRemoved
		default:
		}
		switch {
		case m.health.free.Load() < minFree:
			resigning, cancel := context.WithTimeout(ctx, time.Second)
			_ = m.Resign(resigning) // Failing that, the others elect.
			cancel()
			return errDiskFull
		case server.Lead() == 0 && !server.alone.Load() && forced(m.dir):
			return errors.New("the operator ordered a restart as the only member")
		case server.Lead() == 0 && !server.followed() && time.Since(led) > firstLeaderPatience:
			return errors.New("no leader has made contact since the member took its seat")
		case server.Lead() == 0:
			if time.Since(led) > lastRound {
				m.wait("no leader is elected")
			}
			continue
		case !server.votes():
			m.wait("catching up as a learner")
		default:
			m.wait("")
			if forced(m.dir) && !server.alone.Load() && server.inTouch(ctx) {
				clearForce(m.dir) // It is done or was not needed, and must not apply to some later start.
			}
		}
		led = time.Now()
	}
	return ctx.Err()
}
