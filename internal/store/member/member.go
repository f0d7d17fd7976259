// Package member runs one member of the store, and everything that keeps it fit to vote in the store's two logs,
// the root (an embedded etcd server) and the ledger:
// the proof that its disk is current, joining and leaving, quick elections, and upkeep.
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
	"net/http"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"stayline/internal/base/durable"
	"stayline/internal/base/ident"
	"stayline/internal/cluster"
	"stayline/internal/store"
	"stayline/internal/store/etcd"
	"stayline/internal/store/probe"
	"stayline/internal/store/replica/voter"
)

// Config describes a member. Its name, endpoint and keys are those of Store.
type Config struct {
	Store *etcd.Client
	// Founders start a new cluster together, once all of them have found their disks empty.
	// Any other member joins through them.
	Founders []cluster.Member
	Seats    SeatBook
	DataDir  string
	Archive  Archive // Optional.
	// Ledger is the member's copy of the ledger. Without one it votes only in the root.
	Ledger *voter.State
	// LedgerRetain is voter.Config's Retain.
	LedgerRetain int
	// Intact, if set, checks a value of the root by itself. That tells which of two copies that differ is the damaged one.
	Intact func(store.Entry) bool
	// Serve, if set, adds further methods to the probe port.
	Serve func(*http.ServeMux)
	// History is how long the store keeps past changes at least, and half of the most: 90 s if 0.
	History time.Duration
	Log     *slog.Logger
}

// Member is a running member.
type Member struct {
	site         *site
	root, ledger *supervisor
	greeter      *greeter
	archive      Archive
	cancel       context.CancelFunc
	gauge        sync.Mutex
}

// Start returns once the probe port is open. The member then founds, joins or resumes in the background,
// until ctx ends or Close is called.
func Start(ctx context.Context, config Config) (*Member, error) {
	s := &site{self: config.Store.Self(), dir: storeDir(config.DataDir), client: config.Store, founders: config.Founders, book: config.Seats}
	if err := durable.MkdirAll(s.dir, 0o700); err != nil {
		return nil, err
	}
	listener, err := listen(s.self.Endpoint.For(ident.MemberProbe))
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	m, mux := &Member{site: s, greeter: newGreeter(s), archive: config.Archive, cancel: cancel}, http.NewServeMux()
	m.root = m.supervisor(mux, "root", "/member/exchange", rootOrder(s.dir), config.Log)
	root := &rootLog{supervisor: m.root, archive: config.Archive, intact: config.Intact, history: cmp.Or(config.History, defaultHistory)}
	m.root.raftLog, m.root.dirs = root, rootDirs
	askSize.Serve(mux, root.answerSize)
	askDigest.Serve(mux, root.answerDigest)
	if config.Ledger != nil {
		if err := root.nameOldLedger(); err != nil {
			config.Log.Warn("store member cannot write the header of its ledger", "error", err)
		}
		m.ledger = m.supervisor(mux, "ledger", "/ledger/exchange", ledgerOrder(s.dir), config.Log.With("log", "ledger"))
		ledger := &ledgerLog{supervisor: m.ledger, root: m.root, state: config.Ledger, retain: config.LedgerRetain, archive: config.Archive}
		m.ledger.raftLog, m.ledger.dirs, m.ledger.binding = ledger, ledgerDirs, bindingOrder(s.dir)
		ledger.serve(mux)
		if m.ledger.merges = config.Archive != nil; m.ledger.merges {
			askMerging.Serve(mux, ledger.answerMerging)
			s.tasks.Go(func() { ledger.keepMerging(ctx) })
		}
		s.tasks.Go(func() {
			defer ledger.closeDisk()
			m.ledger.supervise(ctx)
		})
	}
	greeting.Serve(mux, m.greeter.answer)
	s.tasks.Go(func() { m.greeter.run(ctx) })
	describe.Serve(mux, m.describe)
	reachMajority.Serve(mux, s.answerReach)
	if config.Archive != nil {
		m.serveArchive(mux)
	}
	if config.Serve != nil {
		config.Serve(mux)
	}
	server := httpServer(mux, config.Log)
	s.tasks.Go(func() { _ = server.Serve(tls.NewListener(listener, config.Store.TLS())) })
	s.tasks.Go(func() {
		<-ctx.Done()
		_ = server.Close()
	})
	s.tasks.Go(func() { s.health.watch(ctx, s.dir) })
	s.tasks.Go(func() { m.root.keepPace(ctx) })
	s.tasks.Go(func() { m.root.supervise(ctx) })
	return m, nil
}

func (m *Member) supervisor(mux *http.ServeMux, name string, exchange probe.Method[report, report], force order, log *slog.Logger) *supervisor {
	noted, err := m.site.book.open(m.site.self, name)
	if err != nil {
		log.Warn("store member cannot read its note of the seats", "error", err)
	}
	s := &supervisor{
		site: m.site, exchange: exchange, force: force, noted: noted, log: log, onWait: m.noteVoting, onStart: m.greeter.wake,
		joins: rate.NewLimiter(rate.Every(joinEvery), quickJoins), peers: newPeers(), lost: make(chan ident.NodeName, maxLost),
	}
	exchange.Serve(mux, s.answer)
	m.site.logs = append(m.site.logs, s)
	return s
}

func storeDir(dataDir string) string { return filepath.Join(dataDir, "store") }

func httpServer(handler http.Handler, log *slog.Logger) *http.Server {
	return &http.Server{
		Handler: handler, ReadHeaderTimeout: 10 * time.Second, IdleTimeout: time.Minute,
		ErrorLog: slog.NewLogLogger(log.Handler(), slog.LevelDebug),
	}
}

// Close stops the member without handing leadership away, and waits until its disk and ports are free.
func (m *Member) Close() {
	m.cancel()
	m.site.tasks.Wait()
}

// Waiting says why the member does not vote. It is empty when it votes in both logs.
func (m *Member) Waiting() string {
	if reason := m.root.reason(); reason != "" || m.ledger == nil {
		return reason
	}
	if reason := m.LedgerWaiting(); reason != "" {
		return "the ledger: " + reason
	}
	return ""
}

// LedgerWaiting is Waiting for the ledger alone.
func (m *Member) LedgerWaiting() string { return m.ledger.reason() }

func (m *Member) noteVoting() {
	m.gauge.Lock()
	defer m.gauge.Unlock()
	if m.Waiting() == "" {
		voting.Set(1)
	} else {
		voting.Set(0)
	}
}

// LeaderLost says that a node's lease has run out. If it leads a log, the member calls an election now, and if not, as
// soon as the leader misses a heartbeat.
// It never blocks, and a false alarm deposes nobody unless a majority of members raise it together.
func (m *Member) LeaderLost(name ident.NodeName) {
	m.site.client.Avoid(name)
	for _, log := range m.site.logs {
		select {
		case log.lost <- name:
		default:
		}
	}
}

// Resign hands each log's leadership to the live member with the quickest disk. It does nothing on a follower or a
// lone member.
func (m *Member) Resign(ctx context.Context) (err error) {
	for _, log := range m.site.logs {
		err = errors.Join(err, log.resign(ctx))
	}
	return err
}

// SetLeaderRank says how well the member's place suits the leader. The leadership passes to a member of a lower rank.
func (m *Member) SetLeaderRank(rank int) { m.site.rank.Store(int32(rank)) }

// SetLeaving says whether the member's place is being given up on purpose. A leader then does not wait to see if its rank lasts.
func (m *Member) SetLeaving(leaving bool) { m.site.leaving.Store(leaving) }

// describe returns the root's report and then the ledger's.
func (m *Member) describe(context.Context, struct{}) (reports []report, _ error) {
	for _, log := range m.site.logs {
		own, _ := log.report() // One that is reading its disk does not run, and the report says that.
		reports = append(reports, own)
	}
	return reports, nil
}
