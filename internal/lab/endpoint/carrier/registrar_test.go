package carrier

import (
	"fmt"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/icholy/digest"

	"stayline/internal/lab/endpoint/ua"
	"stayline/internal/lab/scenario"
)

const first, second = "sip:a@127.0.0.2:5060", "sip:a@127.0.0.3:5060"

type step struct {
	at       time.Duration
	password string
	sequence int
	contacts string

	status          int
	held, displaced string
}

func (s step) request(t *testing.T, r *registrar) *ua.Message {
	t.Helper()
	credentials, err := digest.Digest(r.challenger.Challenge, digest.Options{Method: "REGISTER", URI: "sip:carrier", Count: 1, Username: "a", Password: s.password})
	if err != nil {
		t.Fatal(err)
	}
	m, err := ua.Parse(fmt.Appendf(nil, "REGISTER sip:carrier SIP/2.0\r\nVia: SIP/2.0/UDP 127.0.0.2;branch=z9hG4bK1\r\n"+
		"From: <sip:a@carrier>;tag=1\r\nTo: <sip:a@carrier>\r\nCall-ID: c\r\nCSeq: %d REGISTER\r\nContact: %s\r\n"+
		"Authorization: %s\r\nContent-Length: 0\r\n\r\n", s.sequence, s.contacts, credentials), netip.AddrPort{}, nil)
	if err != nil {
		t.Fatal(err)
	}
	return m
}

func TestRegistrar(t *testing.T) {
	add := func(uri string) string { return "<" + uri + ">;expires=600" }
	remove := func(uri string) string { return "<" + uri + ">;expires=0" }
	for name, test := range map[string]struct {
		second scenario.SecondRegister
		then   step
	}{
		"refresh":         {scenario.Refuse, step{0, "p", 11, add(first), 200, first, ""}},
		"wrong password":  {scenario.Replace, step{0, "x", 11, add(second), 401, first, ""}},
		"stale refresh":   {scenario.Replace, step{0, "p", 10, add(first), 400, first, ""}},
		"stale removal":   {scenario.Replace, step{0, "p", 9, remove(first), 400, first, ""}},
		"removal":         {scenario.Replace, step{0, "p", 11, remove(first), 200, "", ""}},
		"last wins":       {scenario.Replace, step{0, "p", 1, add(second), 200, second, first}},
		"second refused":  {scenario.Refuse, step{0, "p", 11, add(second), 403, first, ""}},
		"first expired":   {scenario.Refuse, step{61 * time.Second, "p", 11, add(second), 200, second, ""}},
		"swapped at once": {scenario.Refuse, step{0, "p", 11, remove(first) + ", " + add(second), 200, second, ""}},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRegistrar(scenario.Trunk{Name: "carrier", Registers: true, Username: "a", Password: "p"},
				&scenario.Scenario{TrunkSecondRegister: test.second, TrunkRegisterInterval: 60})
			for _, s := range []step{{0, "p", 10, add(first), 200, first, ""}, test.then} {
				now := time.Unix(1, 0).Add(s.at)
				status, _, event := r.register(s.request(t, r), now)
				if held, _ := r.held(now); status != s.status || held.uri != s.held {
					t.Fatalf("got %d and holds %q, want %d and %q", status, held.uri, s.status, s.held)
				}
				if event != nil && (event.Displaced != s.displaced || strings.Join(event.Held, "") != s.held) {
					t.Errorf("logged %+v", *event)
				}
			}
		})
	}
}
