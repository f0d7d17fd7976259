package router

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/base/ident"
	"stayline/internal/call"
	"stayline/internal/cluster"
	"stayline/internal/cluster/peer"
	"stayline/internal/sip"
	"stayline/internal/sip/siptest"
)

const floodSize = maxReplays + 1

// flooded is a rig whose store answers only when told to, as in an election.
type flooded struct {
	*rig
	t       *testing.T
	reads   []func()
	sent    int
	replies int
}

func newFlooded(t *testing.T) *flooded {
	f := &flooded{rig: newRig(), t: t}
	f.Store, f.CallKey, f.Reply = f, []byte("key"), func(sip.Packet) { f.replies++ }
	return f
}

func (f *flooded) Find(_ ident.CallID, done func(cluster.Head, error)) {
	f.reads = append(f.reads, func() { done(f.head, nil) })
}

func (f *flooded) Takers(_ ident.CallID, done func([]ident.CallID, error)) {
	f.reads = append(f.reads, func() { done(nil, nil) })
}

func (f *flooded) answerReads() {
	reads := f.reads
	f.reads = nil
	for _, read := range reads {
		read()
	}
}

func from(transport sip.Transport, source int) sip.Flow {
	return sip.Flow{Transport: transport, Remote: netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 0, byte(source >> 8), byte(source)}), 5060)}
}

// text returns a request of the given method, or "200". But for a CANCEL it has our tag, made with the key.
func text(line string, id ident.CallID, key string) []byte {
	ours, theirs, first, method := ";tag="+string(id)+"-1"+call.Proof([]byte(key), id), ";tag=a", line+" sip:a@b SIP/2.0", line
	switch line {
	case "CANCEL":
		ours = ""
	case "200":
		ours, theirs, first, method = theirs, ours, "SIP/2.0 200 OK", "INVITE"
	}
	return fmt.Appendf(nil, "%s\r\nVia: SIP/2.0/UDP c;branch=z9hG4bK%s\r\nFrom: <sip:c@b>%s\r\nTo: <sip:a@b>%s\r\nCall-ID: %[2]s\r\nCSeq: 2 %[5]s\r\n\r\n", first, id, theirs, ours, method)
}

// send routes a message that names a new call.
func (f *flooded) send(line, key string, flow sip.Flow) ident.CallID {
	f.sent++
	id := ident.CallID(fmt.Sprintf("%024x", f.sent))
	data := text(line, id, key)
	message := siptest.Parse[sipgo.Message](f.t, data)
	f.Route(peer.ToOwner{Call: id, SIP: &peer.SIP{Message: message, Data: data, Flow: flow, At: f.Now()}})
	return id
}

func (f *flooded) flood(sources int) {
	lines := []string{"BYE", "INVITE", "INFO", "CANCEL", "200"}
	for i := range floodSize {
		f.send(lines[i%len(lines)], "guess", from(sip.UDP, 1+i%sources))
	}
}

// arrives reports whether the call gets its message once this server runs it.
func (f *flooded) arrives(id ident.CallID) (got bool) {
	f.Deliver = func(message peer.ToOwner) bool { got = got || message.Call == id; return true }
	if since := f.suspended; !since.IsZero() {
		f.suspended = time.Time{}
		f.Resume(since)
	}
	f.Arrived(id)
	return got
}

func TestStrangersCostNoCallItsMessage(t *testing.T) {
	for name, c := range map[string]struct {
		sources   int
		suspended bool
		line, key string
		flow      sip.Flow
	}{
		"from the flood's own source":       {1, false, "BYE", "key", from(sip.UDP, 1)},
		"among forged sources":              {5000, false, "INVITE", "key", from(sip.UDP, 1)},
		"in a suspension":                   {5000, true, "200", "key", from(sip.TLS, 1)},
		"a CANCEL from another source":      {1, false, "CANCEL", "", from(sip.UDP, 0)},
		"an older build's, on a connection": {5000, false, "BYE", "", from(sip.TLS, 0)},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFlooded(t)
			if c.suspended {
				f.suspended = f.Now()
			}
			f.flood(c.sources)
			if len(f.reads) > strangersRoom {
				t.Errorf("the flood has %d reads waiting at the store", len(f.reads))
			}
			if !f.arrives(f.send(c.line, c.key, c.flow)) {
				t.Error("the message was dropped")
			}
		})
	}
}

func TestASourceHasItsShareBackOnceTheStoreHasAnswered(t *testing.T) {
	for name, head := range map[string]cluster.Head{"no such call": {Gone: true}, "between owners": {Owner: lost, Epoch: 1}, "owned": {Owner: heir, Epoch: 2}} {
		t.Run(name, func(t *testing.T) {
			f := newFlooded(t)
			f.head = head
			for range 2 * sourceShare {
				f.send("BYE", "", from(sip.UDP, 1))
			}
			f.answerReads()
			f.answerReads()
			if f.strangers.total != 0 || len(f.strangers.bySource) != 0 || head.Gone && (f.replies != sourceShare || f.inLookups != 0) {
				t.Errorf("after %d replies, %d messages wait and the shares are %v", f.replies, f.inLookups, f.strangers)
			}
		})
	}
}
