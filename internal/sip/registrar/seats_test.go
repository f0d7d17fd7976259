package registrar_test

import (
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/sip/registrar"
	"stayline/internal/sip/siptest"
)

func TestWhichRequestsFromOnePortAreOnePhones(t *testing.T) {
	// Each step is a REGISTER, as "EXTENSION@TENANT VIA AGENT", or a takeover.
	for name, c := range map[string]struct {
		steps, want string
		inquiries   int
	}{
		"another tenant's phone uses STUN":     {"100@acme private A, 500@beta public A", "500", 0},
		"the first phone used STUN":            {"100@acme public A, 500@beta private A", "500", 1},
		"an heir meets the next phone":         {"100@acme private A, takeover, 500@beta public A", "500", 0},
		"a colleague's other model uses STUN":  {"100@acme private A, 101@acme public B", "101", 0},
		"one line of two uses STUN":            {"100@acme private A, 101@acme public A, takeover", "100 101", 0},
		"a line learns its public address":     {"100@acme private A, 500@beta private A, 100@acme public A, takeover", "100 500", 0},
		"each line learns it in turn":          {"100@acme private A, 100@acme public A, 500@beta private A, 500@beta public A", "100 500", 0},
		"a proxy has phones of several makers": {"100@acme public A, 500@beta public B, takeover", "100 500", 0},
	} {
		w := newWorld(t)
		inquiries := 0
		public, lines := phoneAt(x, 4000).Flow, map[string]*siptest.Phone{}
		for step := range strings.SplitSeq(c.steps, ", ") {
			if step == "takeover" {
				w.holders[x].Release(x)
				w.takeOver(x)
				continue
			}
			fields := strings.Fields(step)
			p := lines[fields[0]]
			if p == nil {
				p = phoneAt(x, 4000)
				p.Extension, p.Domain, _ = strings.Cut(fields[0]+".test", "@")
				p.CallID, lines[fields[0]] = p.Extension, p
			}
			if p.Flow = public; fields[1] == "private" {
				p.Flow.Remote = netip.MustParseAddrPort("10.0.0.8:5060")
			}
			for range 2 { // The first may be challenged.
				w.sent = nil
				request := p.Register("Contact: <sip:"+p.Extension+"@10.0.0.8>", "User-Agent: "+fields[2])
				w.holders[x].Handle(siptest.Parse[*sipgo.Request](t, request), public)
				w.Advance(10 * storeDelay)
				inquiries += w.takeInquiries(public)
				p.Learn(w.answer())
			}
			w.Advance(2 * time.Second)
		}
		if inquiries != c.inquiries {
			t.Errorf("%s: it asked %d times who has the port, not %d", name, inquiries, c.inquiries)
		}
		w.Advance(3 * time.Second)
		bindings, _, err := registrar.List(t.Context(), w.Log, registrar.Filter{})
		var got []string
		for _, binding := range bindings {
			got = append(got, binding.Extension)
		}
		if err != nil || !slices.Equal(got, strings.Fields(c.want)) {
			t.Errorf("%s: the bindings of %v are left, want %s: %v", name, got, c.want, err)
		}
	}
}
