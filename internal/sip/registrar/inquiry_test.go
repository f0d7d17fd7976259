package registrar_test

import (
	"bytes"
	"net/netip"
	"strings"
	"testing"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/sip"
	"stayline/internal/sip/registrar"
	"stayline/internal/sip/siptest"
)

// natPort is one port of a NAT, which is first that of extension 100.
type natPort struct {
	*world
	flow     sip.Flow
	stranger *siptest.Phone
}

const firstAddress, otherAddress = "10.0.0.8:5060", "10.0.0.9:5060"

func newNATPort(t *testing.T, strangerAt string) *natPort {
	n, first := &natPort{newWorld(t), phoneAt(x, 4000).Flow, phoneAt(x, 4001)}, phoneAt(x, 4000)
	first.Flow.Remote = netip.MustParseAddrPort(firstAddress)
	n.stranger.Extension, n.stranger.Domain, n.stranger.Flow.Remote = "500", "beta.test", netip.MustParseAddrPort(strangerAt)
	n.registers(first, "one make")
	return n
}

func (n *natPort) registers(p *siptest.Phone, agent string) {
	for range 2 {
		n.sent = nil
		n.holders[x].Handle(siptest.Parse[*sipgo.Request](n.t, p.Register("Contact: <sip:"+p.Extension+"@"+p.Flow.Remote.String()+">", "User-Agent: "+agent)), n.flow)
		if len(n.sent) > 0 {
			p.Learn(siptest.Parse[*sipgo.Response](n.t, n.sent[0].Data))
		}
		n.Advance(10 * storeDelay)
	}
}

// answers answers each OPTIONS of the next second, and so not the first copy.
func (n *natPort) answers(name, value string, edit func([]byte) []byte) {
	n.sent = nil
	n.Advance(time.Second)
	for _, sent := range n.sent {
		answer := sip.Reply(siptest.Parse[*sipgo.Request](n.t, edit(sent.Data)), n.flow, 200, "OK", sipgo.NewHeader(name, value))
		n.holders[x].Answered(siptest.Parse[*sipgo.Response](n.t, answer.Data), n.flow)
	}
	n.Advance(10 * storeDelay)
}

func (n *natPort) bound() string {
	bindings, _, _ := registrar.List(n.t.Context(), n.Log, registrar.Filter{})
	var all []string
	for _, b := range bindings {
		all = append(all, b.Extension)
	}
	return strings.Join(all, " ")
}

func TestAPhoneThatAnswersOnAnothersPortEndsItsBindingsUnregistered(t *testing.T) {
	forged := func(request []byte) []byte {
		return bytes.Replace(request, []byte("Call-ID: "), []byte("Call-ID: 0"), 1)
	}
	for _, c := range []struct {
		contact string
		edit    func([]byte) []byte
		want    string
	}{{"500@" + otherAddress, bytes.Clone, ""}, {"100@" + firstAddress, bytes.Clone, "100"}, {"10.9.9.9", bytes.Clone, "100"}, {"500@" + otherAddress, forged, "100"}} {
		n := newNATPort(t, otherAddress)
		seen, _ := registrar.SightingOf(siptest.Parse[*sipgo.Request](t, n.stranger.Invite("501")), n.flow)
		n.holders[x].Notice(seen)
		if n.answers("Contact", "<sip:"+c.contact+">", c.edit); n.bound() != c.want || n.seated != c.want {
			t.Errorf("%s answers: calls go to %q and lamps to %q, want %q", c.contact, n.bound(), n.seated, c.want)
		}
	}
}

func TestAnOustedBindingDoesNotWaitForTheSweep(t *testing.T) {
	n := newNATPort(t, otherAddress)
	if n.registers(n.stranger, "one make"); n.bound() != "500" {
		t.Errorf("calls go to %q", n.bound())
	}
}

func TestAGatewaysOwnLineLeavesItsPhonesRegistered(t *testing.T) {
	n := newNATPort(t, firstAddress)
	n.registers(n.stranger, "a gateway")
	if n.answers("Server", "a gateway", bytes.Clone); n.bound() != "100 500" {
		t.Errorf("calls go to %q", n.bound())
	}
}

func TestALikePhoneThatEndsAPortsSilenceEndsItsBindings(t *testing.T) {
	// In each step the port answers keep-alives for 90 s, is silent for 40 s, or has an extension register.
	for steps, want := range map[string]string{
		"answers silent 500":         "500",
		"answers silent 500 100":     "100 500", // One phone has restarted with a second line.
		"answers silent 100 500":     "100 500",
		"answers silent answers 500": "100 500",
		"silent silent silent 500":   "100 500", // It ignores keep-alives.
		"answers 500":                "100 500",
		"500":                        "100 500", // These are the bytes of TestALikePhoneOnAnothersPortGetsNoneOfItsCalls.
	} {
		n, first := newNATPort(t, firstAddress), phoneAt(x, 4002)
		first.Flow.Remote = netip.MustParseAddrPort(firstAddress)
		for step := range strings.FieldsSeq(steps) {
			switch n.silent = step == "silent"; step {
			case "answers":
				n.Advance(90 * time.Second)
			case "silent":
				n.Advance(40 * time.Second)
			default:
				n.registers(map[string]*siptest.Phone{"100": first, "500": n.stranger}[step], "one make")
			}
		}
		if n.Advance(2 * time.Second); n.bound() != want || !strings.Contains(want, n.seated) {
			t.Errorf("%s: calls go to %q and lamps to %q, want %q", steps, n.bound(), n.seated, want)
		}
	}
}
