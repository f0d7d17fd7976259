package transport

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"maps"
	"net"
	"net/netip"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	sipgo "github.com/emiago/sipgo/sip"
	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"

	"stayline/internal/base/codec"
	"stayline/internal/base/nettest"
	"stayline/internal/cluster"
	"stayline/internal/sip"
	"stayline/internal/sip/connection"
	"stayline/internal/sip/marks"
	"stayline/internal/sip/siptest"
)

// fate is what becomes of a mark on its way to the backup.
type fate int

const (
	confirmedMark fate = iota
	unconfirmedMark
	lostMark
)

var testsBegan = time.Now()

// memoryBackup stands for one holder's backup server.
type memoryBackup struct {
	inherited []marks.Mark // Nil if the backup was lost too.
	mayFetch  chan struct{}

	unhurried, hurried atomic.Int32

	mu    sync.Mutex
	marks map[uint64]marks.Mark
	fates map[uint16]fate
	// latest has each phone's last mark, whatever became of it, and confirm confirms it.
	latest  map[uint16]connection.Mark
	confirm map[uint16]chan struct{}
}

func (b *memoryBackup) Put(mark marks.Mark) <-chan struct{} {
	b.mu.Lock()
	defer b.mu.Unlock()
	p, _ := codec.Decode[connection.Mark](mark.Data)
	port, confirmed := p.Flow.Remote.Port(), make(chan struct{})
	if b.latest[port], b.confirm[port] = p, confirmed; b.fates[port] != lostMark {
		mark.Age = -time.Since(testsBegan) // Inherit adds the time until then.
		b.marks[mark.Connection] = mark
	}
	if b.fates[port] == confirmedMark {
		close(confirmed)
	}
	return confirmed
}

func (b *memoryBackup) PutUnhurried(mark marks.Mark) <-chan struct{} {
	b.unhurried.Add(1)
	return b.Put(mark)
}

func (b *memoryBackup) Hurry() { b.hurried.Add(1) }

func (b *memoryBackup) Forget(connection uint64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	delete(b.marks, connection)
}

func (b *memoryBackup) Inherit(_ context.Context, each func(marks.Mark)) error {
	if <-b.mayFetch; b.inherited == nil {
		return marks.ErrNoBackup
	}
	for _, mark := range b.inherited {
		mark.Age += time.Since(testsBegan)
		each(mark)
	}
	return nil
}

func (*memoryBackup) Adopted() {}

func (*memoryBackup) Allowance() time.Duration { return 0 }

func newMemoryBackup(inherited []marks.Mark) *memoryBackup {
	return &memoryBackup{
		inherited: inherited, mayFetch: make(chan struct{}),
		marks: map[uint64]marks.Mark{}, fates: map[uint16]fate{}, latest: map[uint16]connection.Mark{}, confirm: map[uint16]chan struct{}{},
	}
}

func (b *memoryBackup) left() []marks.Mark {
	b.mu.Lock()
	defer b.mu.Unlock()
	return slices.SortedFunc(maps.Values(b.marks), func(a, b marks.Mark) int { return cmp.Compare(b.Rank, a.Rank) })
}

func (b *memoryBackup) locked(f func()) {
	b.mu.Lock()
	defer b.mu.Unlock()
	f()
}

// crashRig is an address whose holders crash, one after another.
type crashRig struct {
	*rig
	path   *path
	backup *memoryBackup
	phones int
	// afterOutage has the next holders take it that an outage has just ended.
	afterOutage bool
	// drawn, if set, is the next holders' Config.Drawn.
	drawn func(netip.Addr) bool
	// requests are those that the present holder has been given, by the phone's port.
	requests map[uint16][]input
}

func newCrashRig(t *testing.T) *crashRig {
	if !nettest.Isolate(t) {
		return nil
	}
	r, cfg := &crashRig{path: newPath(t)}, withCertificate(t, "server.test")
	keeper := kernelGate(t)
	nettest.Must(t, keeper.Guard(nearEnd))
	cfg.Gate, cfg.LetReset, cfg.Floating = keeper, keeper.LetReset, true
	r.rig = &rig{t: t, Transport: &Transport{cfg: cfg}}
	r.succeed(nil)
	return r
}

// withPhone runs a test on a new rig that has one phone on TCP.
func withPhone(t *testing.T, test func(r *crashRig, p *crashPhone)) {
	if r := newCrashRig(t); r != nil {
		test(r, r.newPhone("phone", nil))
	}
}

// succeed starts the next holder, which fetches its marks once mayFetch is closed.
func (r *crashRig) succeed(inherited []marks.Mark) {
	backup := newMemoryBackup(inherited)
	cfg, epoch := r.cfg, r.epoch+1
	cfg.Drawn = r.drawn
	cfg.Backups = func(context.Context, cluster.Address) Backup { return backup }
	r.rig, r.backup, r.requests = idleRig(r.t, cfg), backup, map[uint16][]input{}
	if r.afterOutage {
		r.started = r.started.Add(2 * time.Second) // The test's outage is shorter than the error in a mark's age.
	} else {
		r.started = r.started.Add(-takeoverTime)
	}
	r.hold(nearEnd, epoch)
}

// crash ends the holder without a packet, and returns the marks that its backup has.
func (r *crashRig) crash() (left []marks.Mark) {
	r.path.setDown(true)
	left = r.backup.left()
	r.Close()
	return left
}

// takeOver lets the phones' segments reach the heir for a while before it has their marks.
func (r *crashRig) takeOver(left []marks.Mark, meanwhile func()) {
	r.succeed(left)
	r.path.setDown(false)
	meanwhile()
	close(r.backup.mayFetch)
}

// crashPhone is a registered phone.
type crashPhone struct {
	*client
	r    *crashRig
	name string
	tcp  net.Conn
	port uint16
	flow sip.Flow
}

var connectionKinds = map[string]*tls.Config{
	"TCP":              nil,
	"TLS 1.2 AES":      {MaxVersion: tls.VersionTLS12, CipherSuites: []uint16{tls.TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256}},
	"TLS 1.2 ChaCha20": {MaxVersion: tls.VersionTLS12, CipherSuites: []uint16{tls.TLS_ECDHE_ECDSA_WITH_CHACHA20_POLY1305_SHA256}},
	"TLS 1.2 CBC":      {MaxVersion: tls.VersionTLS12, CipherSuites: []uint16{tls.TLS_ECDHE_ECDSA_WITH_AES_128_CBC_SHA}},
	"TLS 1.3":          {},
}

func (r *crashRig) connect(name string, secure *tls.Config) *crashPhone {
	port := uint16(sipPort)
	if secure != nil {
		port = tlsPort
	}
	r.phones++ // The kernel would give a port twice, once for each of the server's.
	tcp, err := (&net.Dialer{KeepAlive: -1, LocalAddr: &net.TCPAddr{Port: 20000 + r.phones}}).Dial("tcp", netip.AddrPortFrom(farEnd, port).String())
	nettest.Must(r.t, err)
	conn := tcp
	if secure != nil {
		secure = secure.Clone()
		secure.InsecureSkipVerify = true
		conn = tls.Client(tcp, secure)
	}
	p := &crashPhone{client: newClient(r.t, conn), r: r, name: name, tcp: tcp}
	p.port = p.Flow.Remote.Port()
	return p
}

func (r *crashRig) newPhone(name string, secure *tls.Config) *crashPhone {
	return r.connect(name, secure).register()
}

func (p *crashPhone) register() *crashPhone {
	p.send(p.Register())
	request := p.awaitRequest()
	p.flow = request.flow
	p.r.Sequence(p.flow)
	p.answer(request)
	p.wantStatus(200)
	return p
}

// awaitRequest returns the phone's next message at the present holder.
func (p *crashPhone) awaitRequest() input {
	p.t.Helper()
	for len(p.r.requests[p.port]) == 0 {
		select {
		case next := <-p.r.arrivals:
			p.r.requests[next.flow.Remote.Port()] = append(p.r.requests[next.flow.Remote.Port()], next)
		case <-time.After(patience):
			p.t.Fatalf("%s: its message never came", p.name)
		}
	}
	first := p.r.requests[p.port][0]
	p.r.requests[p.port] = p.r.requests[p.port][1:]
	return first
}

func (p *crashPhone) answer(request input) {
	p.r.Send(sip.Reply(request.message.(*sipgo.Request), request.flow, 200, "OK"))
}

// wantAnswered checks that the phone's last request is the next to reach the holder, and answers it.
func (p *crashPhone) wantAnswered(request []byte) {
	p.t.Helper()
	got, want := p.awaitRequest(), siptest.Parse[*sipgo.Request](p.t, request).CSeq()
	if *got.message.CSeq() != *want || got.flow != p.flow {
		p.t.Fatalf("%s: %v came on %v, want %v", p.name, got.message.CSeq(), got.flow, want)
	}
	p.answer(got)
	p.want(want.Value())
}

// notice takes three segments.
func (p *crashPhone) notice(text string) sip.Packet {
	body := strings.Repeat(text, 3500/len(text))
	return sip.Packet{Flow: p.flow, Call: "call", Data: fmt.Appendf(nil, "NOTIFY sip:phone SIP/2.0\r\nContent-Length: %d\r\n\r\n%s", len(body), body)}
}

func (p *crashPhone) want(text string) {
	p.t.Helper()
	if data, err := p.next(patience); bytes.HasPrefix(data, []byte("SIP/2.0 100 ")) && !strings.Contains(text, "Trying") {
		p.want(text) // The test was slow to answer.
	} else if !bytes.Contains(data, []byte(text)) {
		p.t.Fatalf("%s: got %.80q, %v, want %q", p.name, data, err, text)
	}
}

func (p *crashPhone) setFate(f fate) { p.r.backup.locked(func() { p.r.backup.fates[p.port] = f }) }

func (p *crashPhone) awaitMark(what string, has func(connection.Mark) bool) {
	p.t.Helper()
	eventually(p.t, p.name+" has a mark with "+what, func() (holds bool) {
		p.r.backup.locked(func() { holds = has(p.r.backup.latest[p.port]) })
		return holds
	})
}

func writing3Segments(p connection.Mark) bool { return len(p.TCP.Unacknowledged) > 3000 }

// hasRequest allows for a mark that was made before the reader had got to the request.
func hasRequest(p connection.Mark) bool {
	return len(p.Unhandled) > 0 || len(p.Unread) > 0 || p.TLS != nil && len(p.TLS.Partial) > 0
}

// sendOld has the holder write, and waits until that has left it.
func (p *crashPhone) sendOld(loses func(segment) bool) {
	p.r.path.lose(p.port, loses)
	before := p.r.path.sent(p.port)
	p.r.Send(p.notice("old"))
	eventually(p.t, p.name+" has been written to", func() bool { return p.r.path.sent(p.port) > before+3000 })
}

// halfStep is begun last and ended first, since the rest of a message has a time limit.
const halfStep = "half a request is acknowledged"

// steps each bring a connection to one point, at which its holder will crash. They return what must follow.
var steps = map[string]func(p *crashPhone) (afterwards func()){
	"idle": func(*crashPhone) func() { return func() {} },
	"a write's mark is lost": func(p *crashPhone) func() {
		p.setFate(lostMark)
		p.r.Send(p.notice("old"))
		p.awaitMark("the write", writing3Segments)
		return func() {}
	},
	"a write's mark is not confirmed": func(p *crashPhone) func() {
		p.setFate(unconfirmedMark)
		p.r.Send(p.notice("old"))
		p.awaitMark("the write", writing3Segments)
		return func() { p.want("old") }
	},
	"a write is lost": func(p *crashPhone) func() {
		p.sendOld(func(s segment) bool { return s.toPhone })
		return func() { p.want("old") }
	},
	"the middle of a write is lost": func(p *crashPhone) func() {
		var offsets []uint32
		p.sendOld(func(s segment) bool {
			if s.toPhone && len(s.data) > 1000 {
				offsets = append(offsets, s.offset)
			}
			return s.toPhone && len(offsets) > 1 && s.offset == offsets[1]
		})
		return func() { p.want("old") }
	},
	"a write's ACK is lost": func(p *crashPhone) func() {
		p.sendOld(func(s segment) bool { return !s.toPhone })
		p.want("old")
		return func() {}
	},
	"more is lost than one flight carries": func(p *crashPhone) func() {
		p.r.path.lose(p.port, func(s segment) bool { return s.toPhone })
		for range 3 {
			p.r.Send(p.notice("old"))
		}
		p.awaitMark("the writes", func(p connection.Mark) bool { return len(p.TCP.Unacknowledged) > 10000 })
		return func() { p.want("old"); p.want("old"); p.want("old") }
	},
	"a keep-alive's answer is lost": func(p *crashPhone) func() {
		p.r.path.lose(p.port, func(s segment) bool { return s.toPhone })
		before := p.r.path.sent(p.port)
		p.send(ping)
		eventually(p.t, "the answer has left", func() bool { return p.r.path.sent(p.port) > before })
		return func() {}
	},
	"a request's mark is lost": func(p *crashPhone) func() {
		p.setFate(lostMark)
		request := p.Register()
		p.send(request)
		p.awaitMark("the request", hasRequest)
		return func() { p.wantAnswered(request) }
	},
	"a request is acknowledged and not answered": func(p *crashPhone) func() {
		request := p.Register()
		p.send(request)
		(&client{Conn: p.tcp, t: p.t}).awaitAcknowledged()
		return func() { p.wantAnswered(request) }
	},
	halfStep: func(p *crashPhone) func() {
		request := p.Register()
		p.send(request[:50])
		(&client{Conn: p.tcp, t: p.t}).awaitAcknowledged()
		return func() {
			p.send(request[50:])
			p.wantAnswered(request)
		}
	},
	"an answer's mark is lost": func(p *crashPhone) func() {
		request := p.Register()
		p.send(request)
		p.awaitMark("the request", hasRequest)
		p.setFate(lostMark)
		p.answer(p.awaitRequest())
		p.awaitMark("the answer", func(p connection.Mark) bool { return !hasRequest(p) })
		return func() { p.wantAnswered(request) }
	},
	"an answer's mark is not confirmed": func(p *crashPhone) func() {
		p.send(p.Register())
		p.awaitMark("the request", hasRequest)
		p.setFate(unconfirmedMark)
		p.answer(p.awaitRequest())
		p.awaitMark("the answer", func(p connection.Mark) bool { return !hasRequest(p) })
		return func() { p.want("200 OK") }
	},
}

func TestConnectionsGoOnAfterACrashAtEveryStep(t *testing.T) {
	r := newCrashRig(t)
	if r == nil {
		return
	}
	var phones []*crashPhone
	stepOf := map[*crashPhone]string{}
	for step := range steps {
		for kind, secure := range connectionKinds {
			p := r.newPhone(kind+", "+step, secure)
			if stepOf[p] = step; step == halfStep {
				phones = append(phones, p)
			} else {
				phones = slices.Insert(phones, 0, p)
			}
		}
	}
	for range 2 { // The heir dies in turn.
		afterwards := map[*crashPhone]func(){}
		for _, p := range phones {
			afterwards[p] = steps[stepOf[p]](p)
		}
		time.Sleep(lull) // For the ACKs that the kernel delays.
		left := r.crash()
		for _, p := range phones {
			lost := false
			r.path.lose(p.port, func(s segment) bool { // The heir's first data.
				first := !lost && s.toPhone && len(s.data) > 0
				lost = lost || first
				return first
			})
		}
		r.takeOver(left, func() { time.Sleep(lull) })
		await(t, r.site(nearEnd).arrivals.settled)
		time.Sleep(lull)
		for _, p := range slices.Backward(phones) {
			r.path.lose(p.port, nil)
			afterwards[p]()
			r.Send(p.notice("new"))
		}
		for _, p := range phones {
			p.want("new")
			request := p.Register()
			p.send(request)
			p.wantAnswered(request)
		}
	}
}

func TestOpenSSLGoesOnAfterACrash(t *testing.T) {
	if _, err := exec.LookPath("openssl"); err != nil {
		nettest.Lacks(t, "openssl is not installed")
	}
	r := newCrashRig(t)
	if r == nil {
		return
	}
	for _, version := range []string{"-tls1_2", "-tls1_3"} {
		near, far := net.Pipe()
		openssl := exec.CommandContext(t.Context(), "openssl", "s_client", "-quiet", version, "-connect", netip.AddrPortFrom(farEnd, tlsPort).String())
		openssl.Stdin, openssl.Stdout = far, far
		nettest.Must(t, openssl.Start())
		t.Cleanup(func() { _, _ = far.Close(), openssl.Wait() })
		p := &crashPhone{r: r, name: version, client: &client{Conn: near, t: t, reader: bufio.NewReaderSize(near, 1<<16)}}
		p.Phone = siptest.Phone{Extension: "100", Domain: "acme.test", CallID: "c", Flow: sip.Flow{Remote: netip.AddrPortFrom(nearEnd, 1)}}
		p.send(p.Register())
		first := await(t, r.arrivals)
		p.flow, p.port = first.flow, first.flow.Remote.Port()
		r.Sequence(p.flow)
		p.answer(first)
		p.wantStatus(200)

		p.sendOld(func(s segment) bool { return s.toPhone })
		left := r.crash()
		r.path.lose(p.port, nil)
		r.takeOver(left, func() { r.Send(p.notice("new")) })
		p.want("old")
		p.want("new")
		request := p.Register()
		p.send(request)
		p.wantAnswered(request)
	}
}

// dialCarrier has the holder connect to a carrier and send it a request.
func (r *crashRig) dialCarrier() *crashPhone {
	listener := r.listenAsCarrier()
	defer listener.Close()
	flow := sip.Flow{Transport: sip.TCP, Local: netip.AddrPortFrom(nearEnd, sipPort), Remote: netip.AddrPortFrom(farEnd, carrierPort)}
	p := &crashPhone{r: r, name: "carrier", port: carrierPort, flow: flow}
	r.Send(p.dialled("first"))
	conn, err := listener.Accept()
	nettest.Must(r.t, err)
	p.client = newClient(r.t, conn)
	p.want("first")
	return p
}

func (r *crashRig) listenAsCarrier() net.Listener {
	listener, err := net.ListenTCP("tcp", net.TCPAddrFromAddrPort(netip.AddrPortFrom(nearEnd, carrierPort)))
	nettest.Must(r.t, err)
	nettest.Must(r.t, listener.SetDeadline(time.Now().Add(patience)))
	return listener
}

func (p *crashPhone) dialled(text string) sip.Packet {
	packet := p.notice(text)
	packet.Dial = "carrier.test"
	return packet
}

func TestAConnectionToACarrierIsAdopted(t *testing.T) {
	r := newCrashRig(t)
	if r == nil {
		return
	}
	carrier := r.dialCarrier()
	request := carrier.Register()
	r.takeOver(r.crash(), func() {
		r.Send(carrier.dialled("second"))
		carrier.send(request)
		time.Sleep(lull)
	})
	carrier.want("second")
	carrier.wantAnswered(request)
}

func TestACarrierIsToldOfAConnectionThatIsNotAdopted(t *testing.T) {
	r := newCrashRig(t)
	if r == nil {
		return
	}
	carrier := r.dialCarrier()
	r.crash()
	r.takeOver(nil, func() {})
	carrier.send(ping)
	carrier.wantReset()
}

func counted(t *testing.T, counter prometheus.Counter) float64 {
	var metric dto.Metric
	nettest.Must(t, counter.Write(&metric))
	return metric.GetCounter().GetValue()
}

func (p *crashPhone) wantResetFor(reason connection.Obstacle) {
	p.t.Helper()
	p.wantReset()
	if count := counted(p.t, notAdopted.WithLabelValues(string(reason))); count != 1 {
		p.t.Errorf("%v connections were reset for %q, want 1", count, reason)
	}
}

func TestAMessageWaitsForItsConnectionsMark(t *testing.T) {
	r := newCrashRig(t)
	if r == nil {
		return
	}
	p, gone := r.newPhone("phone", &tls.Config{}), r.newPhone("gone", nil)
	r.streamOf(gone.flow).close()
	gone.wantReset()
	r.takeOver(r.crash(), func() {
		r.Send(p.notice("first"))
		r.Send(gone.notice("first"))
		if !r.Connected(p.flow) || len(r.failures) > 0 {
			t.Error("a connection was given up before the marks came")
		}
	})
	r.Send(p.notice("second"))
	p.want("first")
	p.want("second")
	if failed := await(t, r.failures); failed.Flow != gone.flow {
		t.Error(failed.Flow)
	}
}

func TestPhonesInACallRankFirstAlsoAfterAMove(t *testing.T) {
	r := newCrashRig(t)
	if r == nil {
		return
	}
	idle, calling, done := r.newPhone("idle", nil), r.newPhone("calling", nil), r.newPhone("done", nil)
	r.Send(calling.notice("ring"))
	calling.want("ring")
	r.Send(sip.Packet{Flow: done.flow, Call: "call", Data: []byte("SIP/2.0 200 OK\r\nCSeq: 2 BYE\r\n\r\n")})
	done.want("BYE")

	r.leave()
	r.takeOver(r.crash(), func() {})
	await(t, r.site(nearEnd).arrivals.settled)
	var order []uint16
	for _, mark := range r.crash() {
		p, err := codec.Decode[connection.Mark](mark.Data)
		nettest.Must(t, err)
		order = append(order, p.Flow.Remote.Port())
	}
	if want := []uint16{calling.port, done.port, idle.port}; !slices.Equal(order, want) {
		t.Errorf("the order is %v, want %v", order, want)
	}
}

func TestWithoutMarksConnectionsAreReset(t *testing.T) {
	r := newCrashRig(t)
	if r == nil {
		return
	}
	p := r.newPhone("phone", &tls.Config{})
	at := r.Sequence(p.flow)
	r.crash()
	r.takeOver(nil, func() {})
	await(t, r.site(nearEnd).arrivals.settled)
	r.Reset(p.flow, at)
	p.wantResetFor(noBackup)
}

func TestMarksOutliveAnHeirThatGotNoneOfItsOwnConfirmed(t *testing.T) {
	r := newCrashRig(t)
	if r == nil {
		return
	}
	p := r.newPhone("phone", &tls.Config{})
	left := r.crash()
	r.takeOver(left, func() { p.setFate(lostMark) })
	await(t, r.site(nearEnd).arrivals.settled)
	r.Send(p.notice("never sent"))
	p.awaitMark("the sealed message", func(mark connection.Mark) bool { return len(mark.TCP.Unacknowledged) > 0 })
	r.crash()
	r.takeOver(left, func() {})
	r.Send(p.notice("new"))
	p.want("new")
}

// crossAWrite has a request arrive between a write's mark and the write, and loses the request's own mark.
func (p *crashPhone) crossAWrite(packet sip.Packet) (request []byte) {
	p.setFate(unconfirmedMark)
	p.r.Send(packet)
	p.awaitMark("the write", writing3Segments)
	var write chan struct{}
	p.r.backup.locked(func() { write = p.r.backup.confirm[p.port] })
	p.setFate(lostMark)
	request = p.Register()
	p.send(request)
	p.awaitRequest()
	close(write)
	return request
}

func TestAWriteAcknowledgesNothingThatNoMarkHas(t *testing.T) {
	r := newCrashRig(t)
	if r == nil {
		return
	}
	crossed, spared := r.newPhone("crossed", &tls.Config{}), r.newPhone("spared", nil)
	spared.crossAWrite(spared.notice("old"))
	spared.awaitMark("the request", func(p connection.Mark) bool { return len(p.Unhandled) > 0 })
	r.backup.locked(func() { close(r.backup.confirm[spared.port]) })
	spared.want("old")
	request := crossed.crossAWrite(crossed.notice("old"))
	time.Sleep(lull)
	r.takeOver(r.crash(), func() {})
	crossed.want("old")
	crossed.wantAnswered(request)
}

func TestAPhoneThatIsFarBehindOutlivesACrash(t *testing.T) {
	r := newCrashRig(t)
	if r == nil {
		return
	}
	p := r.newPhone("phone", &tls.Config{})
	const notices = 300
	send := func() {
		for range notices {
			r.Send(p.notice("old"))
		}
	}
	send() // The kernel gives a connection that has been busy a larger buffer.
	for range notices {
		p.want("old")
	}
	time.Sleep(lull)
	arrived := 0
	r.path.lose(p.port, func(s segment) bool { // The phone gets the start of the rest, and its ACKs are lost.
		arrived += len(s.data)
		return !s.toPhone || arrived > 3000
	})
	send()
	p.awaitMark("many writes", func(p connection.Mark) bool { return p.Obstacle != "" || len(p.TCP.Unacknowledged) > 20000 })
	time.Sleep(lull)
	left := r.crash()
	r.path.lose(p.port, nil)
	r.takeOver(left, func() {})
	r.Send(p.notice("new"))
	for data := []byte(nil); !bytes.Contains(data, []byte("new")); {
		var err error
		data, err = p.next(patience)
		nettest.Must(t, err)
	}
}

func TestAMarkedConnectionIsToldThatItsMessageIsTooLarge(t *testing.T) {
	r := newCrashRig(t)
	if r == nil {
		return
	}
	p := r.newPhone("phone", nil)
	p.send(append(bytes.Replace(p.Register(), []byte("Content-Length: 0"), []byte("Content-Length: 40000"), 1), make([]byte, 8000)...))
	p.wantStatus(513)
}

func TestBytesThatOnlyTheDeadHolderHadEndInAReset(t *testing.T) {
	r := newCrashRig(t)
	if r == nil {
		return
	}
	p := r.newPhone("phone", &tls.Config{})
	var left []marks.Mark // As a holder without the kernel's gate can leave them.
	r.backup.locked(func() { left = slices.Collect(maps.Values(r.backup.marks)) })
	p.send(p.Register())
	(&client{Conn: p.tcp, t: t}).awaitAcknowledged()
	r.crash()
	r.takeOver(left, func() {})
	p.wantResetFor(missedBytes)
}

func TestAKilledHoldersKernelResetsNothing(t *testing.T) {
	r := newCrashRig(t)
	if r == nil {
		return
	}
	p := r.newPhone("phone", &tls.Config{})
	var left []marks.Mark
	r.backup.locked(func() { left = slices.Collect(maps.Values(r.backup.marks)) })
	r.site(nearEnd).stopAccepting()
	nettest.Must(t, r.streamOf(p.flow).wire.Close()) // As the end of the process does.
	r.Close()
	request := p.Register()
	p.send(request)
	time.Sleep(lull)
	r.takeOver(left, func() {})
	p.wantAnswered(request)
}

// An heir restores a quiet connection, and is killed before the phone has said anything more.
func TestAKilledHeirsKernelResetsNothing(t *testing.T) {
	withPhone(t, func(r *crashRig, p *crashPhone) {
		r.takeOver(r.crash(), func() {})
		var left []marks.Mark
		for deadline := time.Now().Add(patience); len(left) == 0 && time.Now().Before(deadline); time.Sleep(time.Millisecond) {
			r.backup.locked(func() { left = slices.Collect(maps.Values(r.backup.marks)) })
		}
		r.site(nearEnd).stopAccepting()
		nettest.Must(t, r.streamOf(p.flow).wire.Close())
		r.Close()
		request := p.Register()
		p.send(request)
		time.Sleep(lull)
		r.takeOver(left, func() {})
		p.wantAnswered(request)
	})
}

func TestAMarkedConnectionAnswersTCPKeepAlives(t *testing.T) {
	r := newCrashRig(t)
	if r == nil {
		return
	}
	p := r.newPhone("phone", nil)
	answers := make(chan bool, 100)
	r.path.lose(p.port, func(s segment) bool {
		if s.toPhone && len(answers) < cap(answers) {
			answers <- true
		}
		return false
	})
	nettest.Must(t, p.tcp.(*net.TCPConn).SetKeepAliveConfig(net.KeepAliveConfig{Enable: true, Idle: time.Second, Interval: time.Second, Count: 100}))
	await(t, answers)
	await(t, answers)
}
