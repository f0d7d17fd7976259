package leg

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/base/ident"
	"stayline/internal/base/level"
	"stayline/internal/call/path"
	"stayline/internal/call/routing"
	"stayline/internal/call/wiretime"
	"stayline/internal/cluster"
	"stayline/internal/sip"
	"stayline/internal/sip/sdp"
)

const callID = "0123456789abcdef01234567"

var flow = sip.Flow{Local: netip.MustParseAddrPort("192.0.2.1:5060"), Remote: netip.MustParseAddrPort("198.51.100.1:5060")}

// rig is a caller's leg, and a call whose other end has answered. A method of Call that it lacks must not be needed.
type rig struct {
	Call
	t    *testing.T
	side Side
	peer *Leg
	left routing.Failure
}

func (r *rig) Status() Status  { return Status{Admitted: true, Answered: true} }
func (r *rig) Far(*Leg) Far    { return r.peer.AsFar() }
func (r *rig) Tell(*Leg, News) {}
func (r *rig) CallerAnswered() {}

func (r *rig) Departed(_ *Leg, why routing.Failure, _ wiretime.Time) {
	r.left = why
	r.side.Leave()
}

func (r *rig) request(method string, seq int, audio string) *sipgo.Request {
	tag, body := ";tag="+callID+"-1", ""
	if r.side.CallID == "" {
		tag = ""
	}
	if audio != "" {
		body = "v=0\r\no=- 1 1 IN IP4 198.51.100.1\r\ns=-\r\nt=0 0\r\nm=audio 4000 RTP/AVP 0\r\n" + audio + "\r\n"
	}
	m, err := sip.Parse(fmt.Appendf(nil, "%s sip:101@acme.test SIP/2.0\r\nVia: SIP/2.0/UDP 198.51.100.1;branch=z9hG4bK%d\r\nFrom: <sip:100@acme.test>;tag=a\r\n"+
		"To: <sip:101@acme.test>%s\r\nCall-ID: c\r\nCSeq: %[2]d %[1]s\r\nContact: <sip:100@198.51.100.1>\r\nContent-Type: application/sdp\r\nContent-Length: %[4]d\r\n\r\n%s",
		method, seq, tag, len(body), body))
	if err != nil {
		r.t.Fatal(err)
	}
	return m.(*sipgo.Request)
}

// answered returns a rig whose caller has been given its 200.
func answered(t *testing.T, audio string) *rig {
	r := &rig{t: t, peer: &Leg{}}
	r.peer.Session.Remote.Codecs = sdp.Codecs{sdp.PCMU}
	turn := &Turn{Now: time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC), Rand: rand.New(rand.NewPCG(1, 1)), Call: r, View: &cluster.View{
		Level:     level.Highest,
		Servers:   map[ident.Incarnation]cluster.Server{1: {Incarnation: 1, Name: "s1"}},
		Addresses: map[netip.Addr]cluster.Address{flow.Local.Addr(): {IP: flow.Local.Addr(), Home: "s1", Holder: 1, Epoch: 1}},
	}}
	r.side = turn.On(New(callID, 1, 1, Ringing, routing.Party{Tenant: "acme", Extension: "100"}, path.Path{Flow: flow}, turn.Now))
	r.side.Audio.Anchor = netip.AddrPortFrom(flow.Local.Addr(), 20000)
	invite := r.request("INVITE", 1, audio)
	offer, _ := new(Turn).ReadOffer(invite)
	r.side.Invited(invite)
	r.side.In.TakeFirst(r.side, invite, offer)
	r.expect("SIP/2.0 200")
	return r
}

func (r *rig) take(method string, seq int, audio string) {
	r.side.Inbox().Take(Received{Message: r.request(method, seq, audio), Flow: flow, At: r.side.Now})
}

// expect settles the leg, and checks the start of each message that it has sent.
func (r *rig) expect(want ...string) {
	r.t.Helper()
	s := r.side
	s.Tick()
	s.SettleAnswer()
	s.SettleSession()
	s.SettleRequests(false)
	if !slices.EqualFunc(s.Messages, want, func(m Message, start string) bool { return strings.HasPrefix(string(m.Data), start) }) {
		r.t.Fatalf("wanted %q, and got %+v", want, s.Messages)
	}
	s.Effects = Effects{}
}

func (r *rig) wait() { r.side.Now = r.side.Deadline() }

const plain = "c=IN IP4 198.51.100.1"

func TestAnswerIsRepeatedUntilItsAckAndByeWaitsForThat(t *testing.T) {
	r := answered(t, plain)
	r.side.Leave()
	r.expect()
	r.wait()
	r.expect("SIP/2.0 200")
	r.take("ACK", 1, "")
	r.expect("BYE")
}

func TestHoldIsAnsweredByTheLegAndMutesItsAnchor(t *testing.T) {
	r := answered(t, plain)
	r.take("ACK", 1, "")
	r.take("INVITE", 2, plain+"\r\na=sendonly")
	if r.expect("SIP/2.0 200"); !r.side.Session.Holding || !r.side.Spec(r.peer.AsFar(), "").Mute {
		t.Errorf("%+v", r.side.Session)
	}
}

func TestSilentEndGetsOptionsThenAReinviteAndIsThenCleared(t *testing.T) {
	r := answered(t, plain)
	r.take("ACK", 1, "")
	r.expect()
	r.wait()
	r.expect("OPTIONS")
	r.wait()
	r.expect("INVITE")
	r.side.Now = r.side.Out.Expires
	if r.expect("BYE"); r.left != routing.Vanished {
		t.Error(r.left)
	}
}

func TestFirstOfferCannotAimAudioAtTheCluster(t *testing.T) {
	if r := answered(t, "c=IN IP4 192.0.2.1"); r.side.Spec(r.peer.AsFar(), "").Remote.IsValid() {
		t.Error("audio goes to a service address")
	}
}
