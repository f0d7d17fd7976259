// Package storetest runs a store of real members inside a test.
package storetest

import (
	"context"
	"fmt"
	"log/slog"
	"net/netip"
	"os"
	"path/filepath"
	"testing"
	"time"

	"stayline/internal/base/codec"
	"stayline/internal/base/ident"
	"stayline/internal/base/keys"
	"stayline/internal/base/level"
	"stayline/internal/base/nettest"
	"stayline/internal/cluster"
	"stayline/internal/store"
	"stayline/internal/store/etcd"
	"stayline/internal/store/member"
	"stayline/internal/store/replica/client"
	"stayline/internal/store/replica/voter"
)

// Patience bounds every wait of a test. It is long, for the sake of busy machines.
const Patience = 40 * time.Second

// CheckedKey may hold only CheckedValue, so that a member can tell by itself when that is damaged.
const (
	CheckedKey   = "checked"
	CheckedValue = "a value that its member can check"
)

// Site is what the nodes of one test cluster share. They are numbered from 1, on a loopback network of their own.
type Site struct {
	Dir      string
	Secret   string
	Network  netip.Prefix
	Founders int
	SeatsDir string // Members note no seats if it is empty.
	History  time.Duration
	Retain   int // voter.Config's.
	// Checking, if set, is called for each key that a member reads for a comparison. It applies to those that start later.
	Checking func(key string) `json:"-"`
}

// NewSite picks a folder, a secret and a network.
func NewSite(t testing.TB, founders int) Site {
	return Site{Dir: t.TempDir(), Secret: keys.NewSecret().Reveal(), Network: nettest.Loopback24(t), Founders: founders}
}

// Member names node i.
func (s Site) Member(i int) cluster.Member {
	network := s.Network.Addr().As4()
	ip := netip.AddrFrom4([4]byte{network[0], network[1], network[2], byte(i)})
	return cluster.Member{Name: ident.NodeName(fmt.Sprintf("m%d", i)), Endpoint: ident.Endpoint{AddrPort: netip.AddrPortFrom(ip, 7400)}}
}

// DataDir returns node i's folder.
func (s Site) DataDir(i int) string { return filepath.Join(s.Dir, string(s.Member(i).Name)) }

func (s Site) founders() []cluster.Member {
	var founders []cluster.Member
	for i := 1; i <= s.Founders; i++ {
		founders = append(founders, s.Member(i))
	}
	return founders
}

// Dial returns node i's client.
func (s Site) Dial(ctx context.Context, i int, log *slog.Logger) (*etcd.Client, error) {
	secret, err := keys.Parse(s.Secret)
	if err != nil {
		return nil, err
	}
	self := s.Member(i)
	return etcd.Dial(ctx, etcd.Config{Name: self.Name, Endpoint: self.Endpoint, Secret: secret, Members: s.founders(), DataDir: s.DataDir(i), Log: log})
}

// Client returns a client that is not a member, until the test ends.
func (s Site) Client(t testing.TB) *etcd.Client {
	t.Helper()
	client, err := s.Dial(t.Context(), 200, Log(t))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(client.Close)
	return client
}

// LedgerClient returns a client of the ledger that is not a member, until the test ends.
func (s Site) LedgerClient(t testing.TB) *client.Client {
	t.Helper()
	ledger := client.Dial(t.Context(), s.Client(t))
	t.Cleanup(ledger.Close)
	return ledger
}

// Start runs node i's member. In place of a grantor, it reports each list of members as installed.
func (s Site) Start(ctx context.Context, client *etcd.Client, i int, archive member.Archive, ledger *voter.State, log *slog.Logger) (*member.Member, error) {
	client.NoteLevel(level.Highest)
	go client.Mirror(ctx, cluster.MembersKey, func(_ store.Revision, changes []store.Entry) {
		for _, change := range changes {
			if members, err := codec.Decode[cluster.Members](change.Value); err == nil {
				// It fails only when the node stops.
				_, _ = client.Do(ctx, store.Txn{Then: []store.Op{{Key: cluster.InstalledKey(client.Self().Name), Value: codec.Encode(members.Version)}}})
			}
		}
	})
	return member.Start(ctx, member.Config{
		Store: client, Founders: s.founders(), Seats: member.SeatBook{Dir: s.SeatsDir}, DataDir: s.DataDir(i), Archive: archive, Ledger: ledger, LedgerRetain: s.Retain, History: s.History, Log: log,
		Intact: func(entry store.Entry) bool {
			if s.Checking != nil {
				s.Checking(entry.Key)
			}
			return entry.Key != CheckedKey || string(entry.Value) == CheckedValue
		},
	})
}

// Node is a member in the test's own process.
type Node struct {
	*member.Member
	Client *etcd.Client
	stop   func()
}

// Cluster is a set of Nodes.
type Cluster struct {
	Site
	Nodes map[int]*Node
	// Archive, if set, starts a node's archive, and returns what stops it.
	Archive func(i int, client *etcd.Client, log *slog.Logger) (member.Archive, func())
	// Ledger, if set, returns a node's copy of the ledger, and is called before Archive. Otherwise it is a Journal.
	Ledger func(i int) *voter.State
	t      testing.TB
}

// New returns a cluster none of whose nodes run. Those that do when the test ends are stopped.
func New(t testing.TB, founders int) *Cluster {
	c := &Cluster{Site: NewSite(t, founders), Nodes: map[int]*Node{}, t: t}
	t.Cleanup(func() {
		for i := range c.Nodes {
			c.Stop(i)
		}
	})
	return c
}

// Launch starts nodes, and does not wait for them.
func (c *Cluster) Launch(nodes ...int) {
	c.t.Helper()
	for _, i := range nodes {
		log := Log(c.t).With("node", c.Member(i).Name)
		client, err := c.Dial(context.Background(), i, log)
		if err != nil {
			c.t.Fatal(err)
		}
		ledger := voter.NewState(NewJournal())
		if c.Ledger != nil {
			ledger = c.Ledger(i)
		}
		archive, stopArchive := member.Archive(nil), func() {}
		if c.Archive != nil {
			archive, stopArchive = c.Archive(i, client, log)
		}
		ctx, cancel := context.WithCancel(context.Background())
		m, err := c.Start(ctx, client, i, archive, ledger, log)
		if err != nil {
			c.t.Fatal(err)
		}
		c.Nodes[i] = &Node{Member: m, Client: client, stop: func() {
			cancel()
			m.Close()
			stopArchive()
			client.Close()
		}}
	}
}

// Up starts nodes, and waits until they vote.
func (c *Cluster) Up(nodes ...int) {
	c.t.Helper()
	c.Launch(nodes...)
	c.AwaitVoting(nodes...)
}

// AwaitVoting waits until the nodes vote.
func (c *Cluster) AwaitVoting(nodes ...int) {
	c.t.Helper()
	for _, i := range nodes {
		Eventually(c.t, fmt.Sprintf("node %d votes", i), func() bool { return c.Nodes[i].Waiting() == "" })
	}
}

// Stop stops nodes without a handover.
func (c *Cluster) Stop(nodes ...int) {
	for _, i := range nodes {
		c.Nodes[i].stop()
		delete(c.Nodes, i)
	}
}

// Wipe empties a stopped node's disk.
func (s Site) Wipe(t testing.TB, i int) {
	t.Helper()
	if err := os.RemoveAll(s.DataDir(i)); err != nil {
		t.Fatal(err)
	}
}

// CopyDisk copies a stopped node's disk, and returns a function that puts the copy back.
func (s Site) CopyDisk(t testing.TB, i int) (restore func()) {
	t.Helper()
	saved := t.TempDir()
	if err := os.CopyFS(saved, os.DirFS(s.DataDir(i))); err != nil {
		t.Fatal(err)
	}
	return func() {
		s.Wipe(t, i)
		if err := os.CopyFS(s.DataDir(i), os.DirFS(saved)); err != nil {
			t.Fatal(err)
		}
	}
}

// Leader waits until the client knows a leader, and returns its number.
func (s Site) Leader(t testing.TB, client *etcd.Client) (leader int) {
	t.Helper()
	Eventually(t, "a leader is known", func() bool {
		best := client.Status()[0]
		leader = int(best.Endpoint.Addr().As4()[3])
		return best.Leader
	})
	return leader
}

// Log writes to the test's log.
func Log(t testing.TB) *slog.Logger { return slog.New(slog.NewTextHandler(t.Output(), nil)) }

// Eventually fails the test unless the condition comes true.
func Eventually(t testing.TB, what string, condition func() bool) {
	t.Helper()
	for start := time.Now(); !condition(); time.Sleep(5 * time.Millisecond) {
		if time.Since(start) > Patience {
			t.Fatalf("timed out waiting until %s", what)
		}
	}
}

// Do runs a transaction, and fails the test on an error.
func Do(t testing.TB, client store.Client, txn store.Txn) store.Result {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), Patience)
	defer cancel()
	result, err := client.Do(ctx, txn)
	if err != nil {
		t.Fatal(err)
	}
	return result
}

// Put returns an unconditional write.
func Put(key, value string) store.Txn {
	return store.Txn{Then: []store.Op{{Key: key, Value: []byte(value)}}}
}

// Get returns a key's entry, or the zero Entry.
func Get(t testing.TB, client store.Client, key string) store.Entry {
	t.Helper()
	if found := Do(t, client, store.Txn{Reads: []store.Query{{Key: key}}}).Pages[0].Entries; len(found) > 0 {
		return found[0]
	}
	return store.Entry{}
}
