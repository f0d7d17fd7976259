package connection

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/base/clock"
	"stayline/internal/base/codec"
	"stayline/internal/base/ident"
	"stayline/internal/sip"
	"stayline/internal/sip/tcprepair"
	"stayline/internal/sip/tlsrecord"
)

// world is a peer, the holder of its connection, and a backup. A message is one line, which is also its Call-ID. As
// under TLS, each that the holder sends is preceded by its number.
type world struct {
	t      *testing.T
	seed   uint64
	random *rand.Rand
	now    clock.Boot
	start  sip.Sequence

	// The peer has written sent, of which it will never repeat the first forgotten bytes. It has got the first of all
	// that any holder has released.
	sent, released []byte
	forgotten, got int
	expected       []string // What it must get, once.

	*Machine
	read       int
	unread     []byte
	record     uint64
	written    int
	unanswered []string

	travelling [][]byte       // Marks on their way to the backup.
	kept       []byte         // The last that has arrived.
	receipts   []sip.Sequence // Confirmations on their way back.
}

func newWorld(t *testing.T, seed uint64) *world {
	w := &world{t: t, seed: seed, random: rand.New(rand.NewPCG(seed, 0)), now: clock.Boot(time.Hour), Machine: &Machine{}}
	w.start = sip.Sequence{Send: -w.random.Uint32N(300), Receive: -w.random.Uint32N(300)} // Both wrap.
	tcp := tcprepair.State{Remote: netip.MustParseAddrPort("192.0.2.1:5060"), Next: w.start, MSS: 1 + w.random.IntN(20)}
	tcp.Window.LargestSend = 1 << 16
	w.Open(w.now, tcp, &tlsrecord.State{}, false)
	w.Raise(Bound)
	w.put(w.Mark(w.now))
	w.settle()
	return w
}

func (w *world) require(holds bool, what string, args ...any) {
	w.t.Helper()
	if !holds {
		w.t.Fatalf("seed %d: %s", w.seed, fmt.Sprintf(what, args...))
	}
}

func (w *world) put(mark Mark, made bool) {
	if made {
		w.travelling = append(w.travelling, mark.Encode())
	}
}

func (w *world) line(kind string) string { return fmt.Sprintf("%s%x\n", kind, w.random.Uint64()) }

func label(line string, status int) sip.Label {
	return sip.Label{Transaction: sip.Transaction{CallID: line, Method: sipgo.BYE}, Status: status}
}

func (w *world) enqueue(line string, status int) {
	w.Enqueue(Message{Packet: sip.Packet{Data: []byte(line), Call: ident.CallID(line)}, Label: label(line, status)})
}

func (w *world) peerAsks() {
	line := w.line("request")
	w.sent, w.expected = append(w.sent, line...), append(w.expected, line)
}

func (w *world) holderAsks() {
	line := w.line("notice")
	w.enqueue(line, 0)
	w.expected = append(w.expected, line)
}

func (w *world) holderReads() {
	size := min(w.random.IntN(60), len(w.sent)-w.read)
	w.unread, w.read = append(w.unread, w.sent[w.read:w.read+size]...), w.read+size
	at := Reading{Offset: w.start.Receive + uint32(w.read), Unread: w.unread}
	w.Read(at)
	if end := bytes.IndexByte(w.unread, '\n') + 1; end > 0 {
		line := w.unread[:end]
		w.unread, at.Unread, w.unanswered = w.unread[end:], w.unread[end:], append(w.unanswered, string(line))
		w.Deliver(w.now, label(string(line), 0), line, 0, at)
	}
}

func (w *world) holderAnswers() {
	if len(w.unanswered) > 0 {
		w.enqueue(w.unanswered[0], 200)
		w.unanswered = w.unanswered[1:]
	}
}

func (w *world) holderStages() {
	var data []byte
	for _, message := range w.Take() {
		data, w.record = fmt.Appendf(data, "%d %s", w.record, message.Data), w.record+1
	}
	if data != nil && w.Stage(time.Time{}, data, tlsrecord.Keys{Sequence: w.record}) {
		w.put(w.Mark(w.now))
	}
}

func (w *world) holderMarks() {
	if w.Stale() {
		w.put(w.Mark(w.now))
	}
}

func (w *world) markArrives() {
	if len(w.travelling) > 0 {
		w.kept, w.travelling = w.travelling[0], w.travelling[1:]
		w.receipts = append(w.receipts, w.keptMark().TCP.Next)
	}
}

func (w *world) keptMark() Mark {
	mark, err := codec.Decode[Mark](w.kept)
	w.require(err == nil, "%v", err)
	return mark
}

// markIsConfirmed takes any confirmation, since each is awaited by a goroutine of its own.
func (w *world) markIsConfirmed() {
	if len(w.receipts) > 0 {
		i := w.random.IntN(len(w.receipts))
		w.forgotten = max(w.forgotten, int(w.Confirmed(w.receipts[i])-w.start.Receive))
		w.receipts = slices.Delete(w.receipts, i, i+1)
	}
}

func (w *world) holderWrites() {
	data := w.Release()
	again := min(len(data), len(w.released)-w.written)
	w.require(bytes.Equal(data[:again], w.released[w.written:w.written+again]), "offset %d has had two texts", w.written)
	w.released, w.written = append(w.released, data[again:]...), w.written+len(data)
}

func (w *world) peerReads() {
	w.got = min(w.got+w.random.IntN(80), len(w.released))
	w.Acknowledged(w.start.Send + uint32(min(w.got, w.written)))
}

func (w *world) lacks(line string) bool { return !bytes.Contains(w.released[:w.got], []byte(line)) }

// crash may lose what the holder had yet to send. A request of the peer's is never lost.
func (w *world) crash() {
	marked := slices.Concat(w.released, w.keptMark().TCP.Unacknowledged)
	w.expected = slices.DeleteFunc(w.expected, func(line string) bool { return line[0] == 'n' && !bytes.Contains(marked, []byte(line)) })
	w.adopt()
}

func (w *world) drain() {
	for w.Leave(); w.Writable(); {
		w.holderStages()
	}
	for w.put(w.LastMark(w.now)); len(w.travelling) > 0; {
		w.markArrives()
	}
	end := w.Close(w.now, Broken)
	w.require(end.Silent && !end.Forget && len(end.Failed) == 0, "a connection that was left ends with %+v", end)
	w.adopt()
}

func (w *world) adopt() {
	mark := w.keptMark()
	w.Machine, w.travelling, w.receipts, w.unanswered = &Machine{}, nil, nil, nil
	w.read, w.record = int(mark.TCP.Next.Receive-w.start.Receive), mark.TLS.Out.Sequence
	w.require(w.read >= w.forgotten, "the heir lacks bytes that were acknowledged")
	// The kernel repeats whatever is too much to be written again.
	end := int(mark.TCP.Next.Send - w.start.Send)
	if w.written = end - len(mark.TCP.Unsent()); w.written > len(w.released) {
		w.released = append(w.released, mark.TCP.Unacknowledged[len(mark.TCP.Unacknowledged)-(end-len(w.released)):]...)
	}
	w.Adopt(w.now, mark, 0)
	w.unread, _ = w.Resume(w.now, mark.TCP, false)
	w.put(w.Mark(w.now))
}

func (w *world) steps() []func() {
	return []func(){w.holderReads, w.holderAnswers, w.holderStages, w.holderMarks, w.markArrives, w.markIsConfirmed, w.holderWrites, w.peerReads}
}

func (w *world) settle() {
	for range 4 * (1 + len(w.expected)) {
		for _, step := range w.steps() {
			step()
		}
	}
}

func TestAPeerNoticesNoCrashAndNoDrain(t *testing.T) {
	for seed := range uint64(500) {
		w := newWorld(t, seed)
		events := append(slices.Repeat(w.steps(), 4), w.peerAsks, w.peerAsks, w.holderAsks, w.holderAsks, w.crash, w.drain)
		for range 200 {
			w.now = w.now.Add(time.Duration(w.random.IntN(50)) * time.Millisecond)
			events[w.random.IntN(len(events))]()
			undelivered := w.Undelivered()
			for _, line := range w.expected {
				w.require(line[0] != 'n' || !w.lacks(line) || slices.Contains(undelivered, ident.CallID(line)), "%q counts as delivered", line)
			}
		}
		w.settle()
		var got []string
		for line := range bytes.Lines(w.released[:w.got]) {
			text, numbered := bytes.CutPrefix(line, fmt.Appendf(nil, "%d ", len(got)))
			w.require(numbered, "record %d is %q", len(got), line)
			got = append(got, string(text))
		}
		slices.Sort(got)
		slices.Sort(w.expected)
		w.require(slices.Equal(got, w.expected) && len(w.Undelivered()) == 0, "the peer got %q, want %q", got, w.expected)
	}
}
