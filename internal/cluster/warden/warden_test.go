package warden

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/net/ipv4"

	"stayline/internal/base/clock"
	"stayline/internal/base/codec"
	"stayline/internal/base/ident"
	"stayline/internal/base/keys"
	"stayline/internal/base/nettest"
	"stayline/internal/base/trouble"
	"stayline/internal/cluster"
	"stayline/internal/cluster/gate"
	"stayline/internal/cluster/lease"
	"stayline/internal/store"
	"stayline/internal/store/memory"
)

const (
	secretVariable   = "STAYLINE_TEST_SECRET"
	patienceVariable = "STAYLINE_TEST_PATIENCE"
	// The lease is long, so that no test depends on how busy the machine is.
	testLease                      = lease.Max
	victim, heir ident.Incarnation = 1, 2
)

var (
	endpoint = ident.Endpoint{AddrPort: netip.MustParseAddrPort("127.0.0.1:7000")}
	phone    = netip.MustParseAddrPort("127.0.0.1:9000")
	members  = cluster.Members{Version: 1, List: []cluster.Member{{Name: "m", Endpoint: endpoint}}}
)

func TestMain(m *testing.M) {
	if text := os.Getenv(secretVariable); text != "" {
		secret, err := keys.Parse(text)
		if err == nil {
			err = stubbornServer(secret)
		}
		panic(err)
	}
	if file := os.Getenv(leashVariable); file != "" {
		panic(runLeashed(context.Background(), file, time.Hour))
	}
	m.Run()
}

// server is what a node does for its warden.
type server struct {
	*Warden
	gate     *gate.Keeper
	verdicts chan lease.Verdict
	hung     atomic.Bool
}

func startServer(ctx context.Context, secret keys.Secret) (*server, error) {
	page, err := NewPage()
	if err != nil {
		return nil, err
	}
	s := &server{gate: gate.New(gate.Config{Until: &page.Until, Log: slog.Default()}), verdicts: make(chan lease.Verdict, 1000)}
	go func() {
		for clock.Pause(ctx, 10*time.Millisecond) {
			if !s.hung.Load() {
				page.Pulse()
			}
		}
	}()
	patience, _ := time.ParseDuration(os.Getenv(patienceVariable))
	s.Warden, err = Start(ctx, Config{
		Endpoint: endpoint, Secret: secret, Lease: testLease, Patience: patience, Page: page, Gate: s.gate.Key(), Log: slog.Default(),
		OnVerdict: func(v lease.Verdict) { s.verdicts <- v }, OnReopen: func(clock.Boot) {}, OnRemade: func() {},
		OnUnanswered: func([]ident.NodeName) {},
	})
	return s, err
}

// stubbornServer prints its verdicts and sends audio for ever, whatever they are. It renews once it has read a line.
func stubbornServer(secret keys.Secret) error {
	s, err := startServer(context.Background(), secret)
	if err != nil {
		return err
	}
	fmt.Println("ready")
	_, _ = fmt.Scanln()
	s.SetView(victim, &cluster.View{Members: members})
	go func() {
		for v := range s.verdicts {
			fmt.Println(v.Kind)
		}
	}()
	dialer := net.Dialer{Control: func(_, _ string, raw syscall.RawConn) error {
		return raw.Control(func(fd uintptr) { _ = s.gate.Mark(fd) })
	}}
	conn, err := dialer.Dial("udp4", phone.String())
	for ; err == nil; time.Sleep(10 * time.Millisecond) {
		_, _ = conn.Write([]byte("audio"))
	}
	return err
}

// scene is a cluster of one member, in a namespace of its own.
type scene struct {
	*testing.T
	ctx     context.Context
	store   store.Client
	secret  keys.Secret
	running *sync.WaitGroup
}

func newScene(t *testing.T) *scene {
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	s := &scene{T: t, ctx: ctx, store: memory.New(), secret: keys.NewSecret(), running: new(sync.WaitGroup)}
	t.Cleanup(func() { cancel(); s.running.Wait() })
	s.do(store.Txn{Then: []store.Op{{Key: cluster.MembersKey, Value: codec.Encode(members)}}})
	s.running.Go(func() {
		config := GrantorConfig{Name: "m", Endpoint: endpoint, Secret: s.secret, Store: s.store, OnLapsed: func(ident.NodeName) {}, Log: slog.Default()}
		if err := RunGrantor(ctx, config); err != nil {
			t.Error(err)
		}
	})
	s.await("the member list installed", func() bool {
		return len(s.do(store.Txn{Reads: []store.Query{{Key: cluster.InstalledKey("m")}}}).Pages[0].Entries) > 0
	})
	return s
}

func (s *scene) await(what string, holds func() bool) {
	s.Helper()
	for !holds() {
		if !clock.Pause(s.ctx, time.Millisecond) {
			s.Fatal("never happened: " + what)
		}
	}
}

func (s *scene) do(txn store.Txn) store.Result {
	result, err := s.store.Do(s.ctx, txn)
	nettest.Must(s, err)
	return result
}

func (s *scene) view() *cluster.View {
	read := s.do(store.Txn{Reads: []store.Query{{Key: cluster.Prefix, Prefix: true}}})
	view, err := new(cluster.View).With(read.Rev, read.Pages[0].Entries)
	nettest.Must(s, err)
	return view
}

func (s *scene) join() ident.Incarnation {
	view := s.view()
	joined, txn := view.Join(cluster.Server{Name: ident.NodeName(fmt.Sprint("s", view.Last)), Lease: testLease})
	s.do(txn)
	return joined.Incarnation
}

// serve returns a server in this process that has its lease.
func (s *scene) serve() *server {
	srv, err := startServer(s.ctx, s.secret)
	nettest.Must(s, err)
	s.running.Go(srv.Wait)
	self := s.join()
	srv.SetView(self, s.view())
	s.expect(srv, lease.Granted, self)
	return srv
}

func (s *scene) expect(srv *server, kind lease.Kind, inc ident.Incarnation) {
	s.Helper()
	for {
		select {
		case got := <-srv.verdicts:
			if got.Kind == kind && got.Incarnation == inc {
				return
			}
		case <-s.ctx.Done():
			s.Fatalf("no verdict %v on %d", kind, inc)
		}
	}
}

// takeOver returns once the heir may act for the victim.
func (s *scene) takeOver(by *server) {
	s.expect(by, lease.Reported, victim)
	s.do(cluster.Fence(s.view().Servers[victim]))
	by.SetView(heir, s.view())
	s.expect(by, lease.Quiet, victim)
}

// stubborn starts the victim as a process, and returns once its audio has come.
func (s *scene) stubborn() (process *os.Process, says func(string), audio func(time.Duration) bool) {
	conn, err := net.ListenUDP("udp4", net.UDPAddrFromAddrPort(phone))
	nettest.Must(s, err)
	command := exec.CommandContext(s.ctx, os.Args[0])
	command.Env, command.Stderr = append(os.Environ(), secretVariable+"="+s.secret.Reveal()), os.Stderr
	in, err := command.StdinPipe()
	nettest.Must(s, err)
	out, err := command.StdoutPipe()
	nettest.Must(s, err)
	nettest.Must(s, command.Start())
	s.Cleanup(func() { _ = command.Wait() })
	lines := bufio.NewScanner(out)
	says = func(want string) {
		for lines.Scan() {
			if lines.Text() == want {
				return
			}
		}
		s.Fatal("the server never said " + want)
	}
	audio = func(within time.Duration) bool {
		nettest.Must(s, conn.SetReadDeadline(time.Now().Add(within)))
		_, err := conn.Read(make([]byte, 64))
		return err == nil
	}
	says("ready")
	s.join()
	_, err = io.WriteString(in, "\n")
	nettest.Must(s, err)
	s.await("audio", func() bool { return audio(time.Second) })
	return command.Process, says, audio
}

// child returns this process's child of that name, or nil.
func (s *scene) child(name string) *os.Process {
	all, err := procfs.AllProcs()
	nettest.Must(s, err)
	for _, proc := range all {
		if stat, err := proc.Stat(); err == nil && stat.PPID == os.Getpid() && stat.Comm == name {
			process, _ := os.FindProcess(proc.PID)
			return process
		}
	}
	return nil
}

func TestDeadServerIsTakenOver(t *testing.T) {
	if !nettest.Isolate(t) {
		return
	}
	s := newScene(t)
	process, _, _ := s.stubborn()
	survivor := s.serve()
	nettest.Must(t, process.Kill())
	s.takeOver(survivor)
}

func TestFrozenServerSendsNothingAfterTheSurrender(t *testing.T) {
	if !nettest.Isolate(t) {
		return
	}
	s := newScene(t)
	process, says, audio := s.stubborn()
	survivor := s.serve()
	nettest.Must(t, process.Signal(syscall.SIGSTOP))
	s.takeOver(survivor)
	s.await("earlier audio read", func() bool { return !audio(500 * time.Millisecond) })
	nettest.Must(t, process.Signal(syscall.SIGCONT))
	if says("fenced"); audio(time.Second) { // It has no view of its fence, so only its warden can have said so.
		t.Fatal("audio after the surrender")
	}
}

func TestServerWhoseAudioThreadHangsLosesItsLease(t *testing.T) {
	if !nettest.Isolate(t) {
		return
	}
	s := newScene(t)
	hanging, survivor := s.serve(), s.serve()
	hanging.hung.Store(true)
	s.expect(hanging, lease.Suspended, victim)
	hanging.hung.Store(false)
	s.expect(hanging, lease.Resumed, victim)
	hanging.hung.Store(true)
	if s.takeOver(survivor); hanging.gate.Open() {
		t.Fatal("quiet with an open gate")
	}
}

func TestAWardenOrGrantorThatEndsOrHangsIsStartedAgain(t *testing.T) {
	if !nettest.Isolate(t) {
		return
	}
	s := newScene(t)
	srv := s.serve()
	for _, name := range []string{wardenProgram, grantorProgram} {
		for _, signal := range []syscall.Signal{syscall.SIGKILL, syscall.SIGSTOP} {
			old := s.child(name)
			nettest.Must(t, old.Signal(signal))
			s.await("a new "+name, func() bool { next := s.child(name); return next != nil && next.Pid != old.Pid })
			until := srv.config.Page.Until.Load()
			s.await("a renewal", func() bool { return srv.config.Page.Until.Load() > until })
		}
	}
	if !slices.ContainsFunc(trouble.Node.Current(), func(named trouble.Trouble) bool { return named.Kind == Restarted }) {
		t.Error("no trouble names the restarts")
	}
}

func TestServerExcusesAWardenThatDoesNotRun(t *testing.T) {
	conn, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	nettest.Must(t, err)
	defer conn.Close()
	page, err := NewPage()
	nettest.Must(t, err)
	w, to := &Warden{config: Config{Page: page}, conn: conn}, conn.LocalAddr().(*net.UDPAddr).AddrPort()
	for _, excuse := range []string{"while it ran", "while it did not"} {
		if w.heed(report{Excuses: lease.Datagrams{to: []byte(excuse)}}); excuse == "while it ran" {
			page.rounds.Add(1)
		}
		w.excuse()
	}
	buffer := make([]byte, 64)
	nettest.Must(t, conn.SetReadDeadline(time.Now().Add(time.Minute)))
	if n, err := conn.Read(buffer); err != nil || string(buffer[:n]) != "while it did not" {
		t.Fatalf("the first excuse came %s (%v)", buffer[:max(n, 0)], err)
	}
}

func TestAServerThatIsStoppedForLessThanItsPatienceGoesOn(t *testing.T) {
	if !nettest.Isolate(t) {
		return
	}
	t.Setenv(patienceVariable, "1m")
	s := newScene(t)
	process, _, audio := s.stubborn()
	nettest.Must(t, process.Signal(syscall.SIGSTOP))
	s.await("silence", func() bool { return !audio(500 * time.Millisecond) })
	nettest.Must(t, process.Signal(syscall.SIGCONT))
	if !audio(30 * time.Second) {
		t.Error("its gate has been shut for good")
	}
}

func TestExcusesHaveTheDSCPOfLeases(t *testing.T) {
	if tos, err := ipv4.NewConn(newScene(t).serve().conn).TOS(); err != nil || tos != lease.NetworkControl {
		t.Errorf("the class is %#x: %v", tos, err)
	}
}
