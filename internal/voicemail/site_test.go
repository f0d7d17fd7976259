package voicemail_test

import (
	"context"
	"crypto/tls"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"net/netip"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/base/keys"
	"stayline/internal/base/level"
	"stayline/internal/base/limit"
	"stayline/internal/base/nettest"
	"stayline/internal/base/trouble"
	"stayline/internal/cluster"
	"stayline/internal/ledger"
	"stayline/internal/ledger/ledgertest"
	"stayline/internal/ledger/notes"
	"stayline/internal/media"
	"stayline/internal/provision/directory"
	"stayline/internal/sounds"
	"stayline/internal/sounds/bucket"
	"stayline/internal/sounds/client"
	"stayline/internal/sounds/keeper"
	"stayline/internal/store/probe"
	"stayline/internal/store/replica"
	"stayline/internal/store/storetest"
	"stayline/internal/voicemail"
	"stayline/internal/voicemail/delivery"
	"stayline/internal/voicemail/late"
	"stayline/internal/voicemail/mailbox"
)

// site is three members' keepers and deliveries, on real sockets and folders, around one ledger in memory. The first leads.
type site struct {
	*testing.T
	voicemail.Mailboxes
	log      *ledgertest.Log
	server   *ledger.Session
	tls      *tls.Config
	client   *client.Client
	members  [3]*member
	dir      atomic.Pointer[directory.Snapshot]
	ahead    atomic.Int64 // How far the cluster's time is.
	send     delivery.Sender
	bucket   *bucket.Bucket
	mayBeOld atomic.Bool
	// membersVersion is that of the list of members.
	membersVersion atomic.Uint64
	calls          int
	unsaved        atomic.Bool // Every call is.
}

func (s *site) isUnsaved(ident.CallID) bool { return s.unsaved.Load() }

type member struct {
	mostFiles             int64
	lacksMail, lacksMerge bool
	cluster.Member
	*keeper.Keeper
	dir      string
	keepFree int64
	troubles trouble.Board
	hung     sync.RWMutex // Held while it answers nothing.
	cut      sync.RWMutex // Held while its keeper's requests to the ledger wait.
	refusals atomic.Int32 // Its keeper's writes of the notes that refuse sound.
	down     atomic.Bool
	putBytes atomic.Int64 // Of the files that it was sent.
	stop     func()
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func newSite(t *testing.T, send delivery.Sender) *site { return siteAround(t, ledgertest.New(), send) }

func siteAround(t *testing.T, log *ledgertest.Log, send delivery.Sender) *site {
	t.Parallel()
	ip := nettest.Loopback24(t).Addr().Next()
	s := &site{T: t, log: log, tls: must(keys.NewSecret().TLS("test", ip)), send: send}
	s.server = s.log.Session(t.Context(), 1)
	var listed []cluster.Member
	for i := range s.members {
		listed = append(listed, cluster.Member{Name: ident.NodeName(fmt.Sprint(i)), Endpoint: ident.Endpoint{AddrPort: netip.AddrPortFrom(ip, uint16(7400+10*i))}})
		s.members[i] = &member{Member: listed[i], dir: t.TempDir(), keepFree: 1}
	}
	s.client = client.New(t.Context(), client.Config{
		Probe: probe.NewClient(&net.Dialer{}, s.tls.Clone()), Members: func() []cluster.Member { return listed },
		Awaited: func(ctx context.Context, call ident.CallID) bool { return late.Awaited(ctx, s.Mailboxes, call) },
		Alive:   func(m cluster.Member) bool { return !s.members[m.Name[0]-'0'].down.Load() },
	})
	s.Mailboxes = voicemail.Mailboxes{Notebook: ledger.Notebook{Log: s.log}, Files: s.client}
	s.provision(directory.File{}, 0)
	for i := range s.members {
		s.start(i)
	}
	return s
}

func (s *site) provision(file directory.File, messageDays int) {
	phones := []directory.Phone{{Extension: "101", Password: "secret", Voicemail: &directory.Voicemail{Email: "ann@acme.example"}}}
	file.Tenants = []directory.Tenant{{Name: "acme", Domain: "acme.test", MessageDays: limit.Positive(messageDays), Phones: phones}, {Name: "beta", Domain: "beta.test"}}
	s.dir.Store(must(directory.Build(file)).(*directory.Snapshot))
}

func (s *site) now() time.Time { return time.Now().Add(time.Duration(s.ahead.Load())) }

func (s *site) merger() late.Merger {
	return late.Merger{Mailboxes: s.Mailboxes, Now: s.now, Level: func() (reached level.Level) {
		s.log.Inspect(func(replica.Index) { reached = s.log.State.Level() })
		return reached
	}}
}

func (s *site) start(i int) {
	m, own := s.members[i], ledger.Copy{State: s.log.State, Local: s.log}
	ctx, cancel := context.WithCancel(s.Context())
	log, leads := storetest.Log(s.T).With("member", i), func() bool { return i == 0 }
	k := keeper.Start(ctx, keeper.Config{
		Self: m.Member, Dir: m.dir, KeepFree: m.keepFree, Client: s.client, Ledger: linkedLog{s.log, m}, Copy: own, Leads: leads, Troubles: &m.troubles, Log: log,
		Unsaved: s.isUnsaved, MostFiles: m.mostFiles, Bucket: s.bucket, MembersVersion: s.membersVersion.Load, Wanted: func() bool { return s.dir.Load().StoresSound() },
	})
	mux := http.NewServeMux()
	k.Serve(mux)
	if !m.lacksMerge {
		s.merger().Serve(mux)
	}
	var serving sync.RWMutex // Closing the server waits for no request, which could then write to a folder that is being removed.
	server := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == string(client.AskPut) {
			m.putBytes.Add(r.ContentLength)
		}
		m.hung.RLock()
		defer m.hung.RUnlock()
		if serving.TryRLock() {
			defer serving.RUnlock()
			mux.ServeHTTP(w, r)
		}
	})}
	var listener net.Listener
	s.await("its port is free", func() bool { // A child that another test is starting has a copy of each socket.
		var err error
		listener, err = tls.Listen("tcp", m.Endpoint.For(ident.MemberProbe).String(), s.tls)
		return err == nil
	})
	var tasks sync.WaitGroup
	tasks.Go(func() { _ = server.Serve(listener) })
	tasks.Go(func() {
		send := s.send
		if m.lacksMail {
			send = nil
		}
		delivery.Run(ctx, delivery.Config{
			Mailboxes: s.Mailboxes, Copy: own, Recordings: s.client, Send: send, Now: s.now, Leads: leads, Troubles: &m.troubles, Log: log,
			MayBeOld:  s.mayBeOld.Load,
			Directory: func() directory.Directory { return s.dir.Load() },
			Latest:    func(context.Context) (directory.Directory, error) { return s.dir.Load(), nil },
		})
	})
	m.Keeper, m.stop = k, sync.OnceFunc(func() {
		m.down.Store(true)
		cancel()
		_ = server.Close()
		k.Close()
		serving.Lock()
		tasks.Wait()
	})
	s.Cleanup(m.stop)
	s.await("the member serves", func() bool {
		began := time.Now()
		_, err := client.AskChunks.Call(ctx, s.client.Probe, m.Endpoint, sounds.ID{})
		if err != nil && strings.Contains(err.Error(), "has not opened") && time.Since(began) < time.Second {
			s.Error("a member that has just started refuses sound:", err)
		}
		return err == nil
	})
	m.down.Store(false)
}

// restart changes a member while it is stopped.
func (s *site) restart(i int, change func(*member)) {
	s.members[i].stop()
	change(s.members[i])
	s.start(i)
}

func (s *site) await(what string, holds func() bool) {
	s.Helper()
	storetest.Eventually(s.T, what, holds)
}

// on lists a member's files or chunks.
func (m *member) on(kind string) []string {
	return must(filepath.Glob(filepath.Join(m.dir, "*", map[string]string{"files": "files/*/*.ulaw", "chunks": "chunks/*"}[kind])))
}

func (m *member) has(kind trouble.Kind) bool {
	for _, t := range m.troubles.Current() {
		if t.Kind == kind {
			return true
		}
	}
	return false
}

func (s *site) awaitDisks(files, chunks int) {
	s.Helper()
	for i, m := range s.members {
		s.await(fmt.Sprintf("member %d has %d files and %d recordings", i, files, chunks), func() bool {
			return len(m.on("files")) == files && len(m.on("chunks")) == chunks
		})
	}
}

// call is one that leaves a message.
type call struct {
	*site
	draft  mailbox.Draft
	serial ident.Serial
	begun  bool
	said   []byte
}

func (s *site) call(tenant string) *call {
	s.calls++
	id := sounds.ID{Call: ident.CallID(fmt.Sprintf("%024x", s.calls))}
	c := &call{site: s, draft: mailbox.Draft{Box: mailbox.Of(s.dir.Load(), tenant, "101"), ID: id, At: s.now()}}
	c.begun = c.save(c.draft.Begin(100, 1e9), false)
	return c
}

func (c *call) save(txn notes.Txn, end bool) bool {
	txn.Number = uint32(c.serial) + 1
	write := ledger.Write{Call: ledger.Call{ID: c.draft.ID.Call, Serial: c.serial}, End: end}
	committed := must(ledgertest.Submit(c.server, &ledger.Commit{Save: ledger.Save{Writes: []ledger.Write{write}}, Txns: []notes.Txn{txn}}))
	c.serial = committed.Saved.Serial
	return committed.Results[0].Done
}

func (c *call) speak() *call {
	chunk := media.Chunk{File: c.draft.ID.String(), Epoch: 1, Offset: int64(len(c.said)), Audio: make([]byte, media.SampleRate)}
	for i := range chunk.Audio {
		chunk.Audio[i] = byte(rand.Uint32())
	}
	c.said = append(c.said, chunk.Audio...)
	nettest.Must(c.T, c.client.Put(c.Context(), chunk))
	return c
}

func (c *call) hangUp() { c.save(notes.Txn{}, true) }

// markEnd is the last that the call's server stores.
func (c *call) markEnd() *call {
	nettest.Must(c.T, c.client.Put(c.Context(), media.Chunk{File: c.draft.ID.String(), Epoch: 1, Offset: int64(len(c.said))}))
	return c
}

func (c *call) confirm() *call {
	if !c.save(c.draft.Deliver(must(c.client.Seal(c.Context(), c.draft.ID))), true) {
		c.Fatal("the message is not delivered")
	}
	return c
}

// heard waits for the call's message, and checks its sound.
func (c *call) heard() (m mailbox.Message) {
	c.Helper()
	c.await("the message is there", func() bool {
		m, _ = c.Message(c.Context(), c.draft.ID)
		return m.File.Samples > 0
	})
	if audio, err := c.client.Load(c.Context(), m.File); string(audio) != string(c.said) {
		c.Fatalf("the message has %d samples of %d, or others: %v", len(audio), len(c.said), err)
	}
	return m
}

func (s *site) notes(prefix string) []notes.Note {
	return must(s.Find(s.Context(), notes.Query{Prefix: prefix, Limit: 9999})).Notes
}
