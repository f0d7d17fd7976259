package call_test

import (
	"fmt"
	"io"
	"net/netip"
	"strings"
	"testing"
	"time"

	sipgo "github.com/emiago/sipgo/sip"
	"github.com/icholy/digest"

	"stayline/internal/call/calltest"
	"stayline/internal/provision/directory"
	"stayline/internal/sip"
)

func TestEmergencyCallTriesEveryTrunkWhateverItsProbesSay(t *testing.T) {
	scripted(t, func(w *world) {
		w.provision(func(f *directory.File) { f.Emergency[0].Trunks = []string{"first", "second"} })
		desk, first, second := w.phone("100"), w.carrier("first"), w.carrier("second")
		w.downTrunks = []string{"first"}
		a := desk.Dial("9911")
		w.rings(second).Refuse(404, "")
		b := w.rings(first)
		b.Answer()
		w.talks(a, b)
		expect(w, "the number", b.Invite.Recipient.User, "911")
	})
}

func TestAnswerOfAnEarlierForkCounts(t *testing.T) {
	for _, between := range []func(*world){func(*world) {}, (*world).handOver} {
		scripted(t, func(w *world) {
			desk, carrier := w.phone("100"), w.carrier("first")
			var pracks []string
			carrier.OnRequest = func(req *sipgo.Request) (int, string) {
				if req.Method != sipgo.PRACK {
					return 0, ""
				}
				pracks = append(pracks, req.Recipient.User+" "+strings.Fields(calltest.Header(req, "RAck"))[0])
				return 200, ""
			}
			a := desk.Dial(outside)
			b := w.rings(carrier)
			b.Progress(true)
			b.ProgressFromFork("other", 100, offer("198.51.100.77", "m=audio 4000 RTP/AVP 0\r\n"))
			w.wait(time.Second)
			b.Progress(true) // A late copy.
			between(w)
			w.wait(time.Second)
			b.AnswerAsBefore()
			w.talks(a, b)
			expect(w, "the PRACKs", fmt.Sprint(pracks), "[+12125550100 7 other 100]")
		})
	}
}

func TestDigestCoversTheBodyIfTheCarrierAsks(t *testing.T) {
	scripted(t, func(w *world) {
		carrier, offered := w.carrier("first"), &digest.Challenge{Realm: "first", Nonce: "n", QOP: []string{"auth-int"}, Algorithm: "SHA-512-256"}
		carrier.OnRequest = func(req *sipgo.Request) (int, string) {
			given, err := digest.ParseCredentials(calltest.Header(req, "Authorization"))
			if err != nil {
				return 401, "WWW-Authenticate: " + offered.String() + "\r\n"
			}
			want, _ := digest.Digest(offered, digest.Options{
				Method: string(req.Method), URI: req.Recipient.String(), Username: "acme", Password: "the trunk's secret", Count: given.Nc, Cnonce: given.Cnonce,
				GetBody: func() (io.ReadCloser, error) { return io.NopCloser(strings.NewReader(string(req.Body()))), nil },
			})
			expect(w, "the digest of "+string(req.Method), given.Response, want.Response)
			return 0, ""
		}
		a, b := w.connect(w.phone("100"), outside, carrier)
		a.Request(sipgo.INFO, "Content-Type: application/dtmf\r\n", "5")
		w.takeOver()
		expect(w, "the re-INVITEs", b.Reinvites, 1)
	})
}

func TestPhoneIsFollowedToTheNATsNewPort(t *testing.T) {
	for _, start := range []func(w *world, desk, carrier *end) (ours, theirs *calltest.Call){
		func(w *world, desk, carrier *end) (_, _ *calltest.Call) { return w.connect(desk, outside, carrier) },
		func(w *world, desk, carrier *end) (_, _ *calltest.Call) {
			defer w.takeOver()
			return w.connect(desk, outside, carrier)
		},
		func(w *world, desk, carrier *end) (ours, theirs *calltest.Call) {
			theirs, ours = w.connect(carrier, reception, desk)
			return ours, theirs
		},
		func(w *world, desk, carrier *end) (_, _ *calltest.Call) {
			theirs := carrier.Dial(reception)
			return w.rings(desk), theirs
		},
	} {
		scripted(t, func(w *world) {
			desk := w.phone("100")
			desk.hidden = true
			ours, theirs := start(w, desk, w.carrier("first"))
			desk.Flow.Remote = netip.AddrPortFrom(desk.Flow.Remote.Addr(), 40000)
			desk.flows = []sip.Flow{desk.Flow}
			theirs.HangUp()
			w.wait(time.Second)
			expect(w, "the phone's call", ours.State, calltest.Down)
		})
	}
}

func TestRequestsForWhatWeDoNotDoAreRefused(t *testing.T) {
	for _, c := range []struct {
		method  sipgo.RequestMethod
		headers string
		status  int
	}{
		{sipgo.INFO, "", 200}, {sipgo.INFO, "Record: on\r\n", 501}, {sipgo.INFO, "X-ClientCode: 7\r\n", 501}, {sipgo.INFO, "Info-Package: foo\r\n", 469},
		{sipgo.INFO, "Require: foo\r\n", 420}, {sipgo.NOTIFY, "Event: keep-alive\r\n", 200}, {sipgo.NOTIFY, "Event: hold\r\n", 489},
	} {
		scripted(t, func(w *world) {
			a, b := w.connect(w.phone("100"), "101", w.phone("101"))
			a.Request(c.method, c.headers, "")
			w.talks(a, b)
			expect(w, "the response to "+c.headers, a.Last, c.status)
		})
	}
}

func TestEachWayOfAskingForPrivacy(t *testing.T) {
	const shown, hidden = "Reception " + reception, "Anonymous anonymous"
	for headers, want := range map[string]string{
		"Privacy: id": hidden, "Privacy: critical;User": hidden, "Privacy: session\r\nPrivacy: header": hidden, "Anonymity: full": hidden,
		"Remote-Party-ID: <sip:100@acme.test>;party=calling;privacy=full": hidden, "RPID-Privacy: privacy=full-network": hidden,
		`Remote-Party-ID: "a, b" <sip:100@acme.test> ; Privacy = "name,uri"`: hidden,
		"Remote-Party-ID: <sip:100@acme.test>;privacy=uri":                   "Reception anonymous",
		"Remote-Party-ID: <sip:100@acme.test>;privacy=name":                  " " + reception,
		"Privacy: none": shown, "Privacy: session": shown, "Privacy: history": shown, "Anonymity: ipaddr": shown,
		"Remote-Party-ID: <sip:100@acme.test>;privacy=off": shown, "Remote-Party-ID: <sip:1@acme.test>;party=called;privacy=full": shown,
	} {
		scripted(t, func(w *world) {
			desk := w.phone("100")
			desk.Headers = headers + "\r\n"
			_, b := w.connect(desk, outside, w.carrier("first"))
			expect(w, "From after "+headers, b.Invite.From().DisplayName+" "+b.Invite.From().Address.User, want)
		})
	}
	scripted(t, func(w *world) {
		_, b := w.connect(w.phone("100"), "*674155550123", w.carrier("first"))
		expect(w, "From after *67", b.Invite.From().Address.User+b.Invite.Recipient.User, "anonymous"+outside)
	})
}

func TestHiddenNumbersReachNeitherThePhoneNorItsTenantsRecord(t *testing.T) {
	scripted(t, func(w *world) {
		carrier := w.carrier("first")
		carrier.Headers = "Remote-Party-ID: <sip:+12125550100@first.test>;privacy=full\r\nDiversion: <sip:+12125550177@first.test>;privacy=full\r\n"
		a, b := w.connect(carrier, reception, w.phone("100"))
		a.HangUp()
		expect(w, "a leak", strings.Contains(b.Invite.String()+fmt.Sprint(w.recordOf(a).For("acme"), w.recordOf(a).Exported()), "21255501"), false)
	})
}

// withNeighbour adds a tenant whose first number rings a phone, whose second leads to acme's, and whose third to a mobile.
func withNeighbour(f *directory.File) {
	f.Tenants = append(f.Tenants, directory.Tenant{
		Name: "next", Domain: "next.test", Phones: []directory.Phone{{Extension: "700", Password: "a long enough secret"}},
		Numbers: []directory.Number{
			{Number: "+13125550700", Destination: "700"}, {Number: "+13125550701", Destination: reception}, {Number: "+13125550702", Destination: outside},
		},
	})
}

func TestCallToAnotherTenantIsInTheRecordsOfBoth(t *testing.T) {
	scripted(t, func(w *world) {
		w.provision(withNeighbour)
		a, _ := w.connect(w.phone("101"), "3125550702", w.carrier("first"))
		w.takeOver()
		a.HangUp()
		own, other := w.recordOf(a).For("acme"), w.recordOf(a).For("next")
		expect(w, "the caller's view", fmt.Sprintln(own.Direction, own.From, len(own.Legs), own.Legs[0].Party), "outbound 101 1 101\n")
		expect(w, "the other's view", fmt.Sprintln(other.Tenant, other.Direction, other.From, other.To, len(other.Legs), other.Legs[0].Trunk),
			"next inbound "+reception+" +13125550702 1 first\n")
		near(w, "the other's time", other.BillableMS, time.Duration(own.BillableMS)*time.Millisecond)
	})
}

func TestNumberThatLeadsToAnotherTenantIsADiversion(t *testing.T) {
	scripted(t, func(w *world) {
		w.provision(withNeighbour)
		a, b := w.connect(w.carrier("first"), "+13125550701", w.phone("100"))
		expect(w, "Diversion", calltest.Header(b.Invite, "Diversion"), "<sip:+13125550701@acme.test>;reason=unconditional;counter=1")
		a.HangUp()
		r := w.recordOf(a)
		expect(w, "the tenants", r.Tenant+r.To+r.For("acme").To, "next+13125550701"+reception)
	})
}
