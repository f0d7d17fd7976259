package auth_test

import (
	"bytes"
	"fmt"
	"net/netip"
	"strconv"
	"testing"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/base/keys"
	"stayline/internal/provision/directory"
	"stayline/internal/sip"
	"stayline/internal/sip/auth"
	"stayline/internal/sip/siptest"
)

type bench struct {
	t      *testing.T
	now    time.Time
	dir    directory.Directory
	secret keys.Secret
	guard  *auth.Guard
}

func newBench(t *testing.T) *bench {
	dir, err := directory.Build(directory.File{
		Tenants: []directory.Tenant{
			{Name: "acme", Domain: "acme.test", Phones: []directory.Phone{
				{Extension: "100", Password: "secret"}, {Extension: "101", Password: "secret"},
				{Extension: "102", Forward: &directory.Forward{Always: "100"}},
			}},
			{Name: "moved", Domain: "moved.test", Phones: []directory.Phone{{Extension: "100", AuthUser: "u1", Realm: "old", Password: "other"}}},
		},
		Trunks: []directory.Trunk{
			{Name: "a", Host: "203.0.113.1:5070"}, {Name: "away", Host: "203.0.113.1:5080", Disabled: true},
			{Name: "b", Host: "203.0.113.1:5080"}, {Name: "b2", Host: "203.0.113.1:5080"},
			{Name: "named", Host: "sip.carrier.test", Sources: []netip.Prefix{netip.MustParsePrefix("203.0.114.0/24")}},
			{Name: "secure", Host: "203.0.113.9", Transport: "tls"},
			{Name: "pbx", Host: "203.0.113.20", Transport: "tcp", Serves: []string{"acme"}},
		},
	})
	if err != nil {
		t.Fatal(err)
	}
	secret := keys.NewSecret()
	return &bench{t: t, now: time.Unix(1e9, 0), dir: dir, secret: secret, guard: auth.NewGuard(secret, 1)}
}

func from(source string) sip.Flow {
	return sip.Flow{Local: netip.MustParseAddrPort("192.0.2.1:5060"), Remote: netip.MustParseAddrPort(source)}
}

func phone(extension, password, source string) *siptest.Phone {
	return &siptest.Phone{Extension: extension, Domain: "acme.test", Password: password, CallID: "c" + extension, Flow: from(source)}
}

// check returns the status and reason of the answer, or who was let in. The phone learns any challenge.
func (b *bench) check(p *siptest.Phone, data []byte) string {
	b.now = b.now.Add(time.Microsecond)
	caller, packet := b.guard.Check(b.now, b.dir, siptest.Parse[*sipgo.Request](b.t, data), p.Flow)
	if packet == nil {
		return caller.Tenant + "/" + caller.Extension + caller.Trunk
	}
	response := siptest.Parse[*sipgo.Response](b.t, packet.Data)
	if p.Learn(response) {
		return fmt.Sprintf("%d stale=%v", response.StatusCode, p.Challenge.Stale)
	}
	return fmt.Sprint(response.StatusCode, " ", response.Reason)
}

func (b *bench) login(p *siptest.Phone) string {
	p.Challenge = nil
	b.check(p, p.Register())
	return b.check(p, p.Register())
}

func (b *bench) want(got, want string) {
	b.t.Helper()
	if got != want {
		b.t.Fatalf("got %q, want %q", got, want)
	}
}

const (
	office    = "198.51.100.7:5060"
	forbidden = "403 Forbidden"
	throttled = "403 Too Many Wrong Passwords"
)

func TestChallengeThenAccept(t *testing.T) {
	b, p := newBench(t), phone("100", "secret", office)
	b.want(b.check(p, p.Invite("101")), "407 stale=false")
	b.want(b.check(p, p.Invite("101")), "acme/100")
	b.want(b.login(p), "acme/100")
	b.want(b.check(p, p.Register()), "acme/100")
	p.Challenge.Algorithm = "SHA-256"
	b.want(b.check(p, p.Register()), "acme/100")
	b.now = b.now.Add(11 * time.Minute)
	b.want(b.check(p, p.Register()), "401 stale=true")
	p.Challenge.QOP = nil
	b.want(b.check(p, p.Register()), "acme/100")
	b.want(b.check(p, p.Register()), "401 stale=true")
}

func TestNobodyCanListExtensions(t *testing.T) {
	b := newBench(t)
	elsewhere := phone("100", "secret", office)
	elsewhere.Domain = "unknown.test"
	impostor := phone("100", "secret", office)
	impostor.AuthUser = "101"
	for _, p := range []*siptest.Phone{phone("100", "wrong", office), phone("999", "secret", office), phone("102", "", office), elsewhere, impostor} {
		b.want(b.check(p, p.Register()), "401 stale=false")
		b.want(p.Challenge.Realm+" "+p.Challenge.Algorithm, p.Domain+" MD5")
		b.want(b.check(p, p.Register()), forbidden)
	}
	imported := &siptest.Phone{Extension: "100", Domain: "moved.test", AuthUser: "u1", Password: "other", CallID: "i", Flow: from(office)}
	b.want(b.login(imported), "moved/100")
	imported.Extension = "999"
	b.want(b.login(imported), forbidden)
	b.want(imported.Challenge.Realm, "old")
}

func TestUnknownExtensionsGetRealmsLikeTheRealOnes(t *testing.T) {
	b, tenant := newBench(t), directory.Tenant{Name: "acme", Domain: "acme.test"}
	for i, realm := range []string{"", "", "", "old"} {
		tenant.Phones = append(tenant.Phones, directory.Phone{Extension: strconv.Itoa(100 + i), Realm: realm, Password: "secret"})
	}
	var err error
	if b.dir, err = directory.Build(directory.File{Tenants: []directory.Tenant{tenant}}); err != nil {
		t.Fatal(err)
	}
	const tries = 2000
	guards, realms := []*auth.Guard{b.guard, auth.NewGuard(b.secret, 2)}, map[string]int{}
	for i := range tries {
		p := phone(strconv.Itoa(1000+i), "guess", office)
		var offered []string
		for _, b.guard = range guards {
			p.Challenge = nil
			b.check(p, p.Register())
			offered = append(offered, p.Challenge.Realm)
		}
		b.want(offered[0], offered[1])
		realms[offered[0]]++
	}
	// A quarter, give or take ten standard deviations.
	if len(realms) != 2 || realms["old"] < 300 || realms["old"] > 700 {
		t.Errorf("%v in %d", realms, tries)
	}
}

func TestReplaysAreRefusedButRetransmissionsPass(t *testing.T) {
	b, p := newBench(t), phone("100", "secret", office)
	b.check(p, p.Invite("101"))
	data := p.Invite("101", "Contact: <sip:100@198.51.100.7>")
	b.want(b.check(p, data), "acme/100")
	b.want(b.check(p, data), "acme/100")
	swap := func(old, replacement string) []byte { return bytes.ReplaceAll(data, []byte(old), []byte(replacement)) }
	b.want(b.check(p, swap("Call-ID: c100", "Call-ID: new")), "407 stale=true")
	b.want(b.check(p, swap("100@198.51.100.7", "100@198.51.100.8")), "407 stale=true")
	b.want(b.check(p, swap("INVITE sip:101", "INVITE sip:900")), forbidden)
	b.want(b.check(phone("100", "", "198.51.100.7:5061"), data), "407 stale=true")
	b.want(b.check(phone("100", "", "198.51.100.8:5060"), data), "407 stale=true")

	issuer := b.guard
	b.guard = auth.NewGuard(b.secret, 2)
	b.want(b.check(p, swap("Call-ID: c100", "Call-ID: new")), "407 stale=true")
	b.want(b.check(p, swap("tag=1", "tag=2")), "407 stale=true")
	b.want(b.check(p, data), "acme/100")
	b.guard = auth.NewGuard(keys.NewSecret(), 1)
	b.want(b.check(p, data), "407 stale=true")
	b.guard, b.now = issuer, b.now.Add(33*time.Second)
	b.want(b.check(p, data), "407 stale=true")
}

func TestAForgottenNonceCannotBeReplayed(t *testing.T) {
	b, p, busy := newBench(t), phone("100", "secret", office), phone("101", "secret", office)
	b.check(p, p.Register())
	data := p.Register()
	b.want(b.check(p, data), "acme/100")
	for range 1 << 17 {
		b.want(b.login(busy), "acme/101")
	}
	b.want(b.check(p, bytes.Replace(data, []byte("CSeq: 2"), []byte("CSeq: 3"), 1)), "401 stale=true")
}

func TestGuessingIsThrottledButTheOfficeWorks(t *testing.T) {
	b, victim := newBench(t), phone("100", "secret", office)
	b.want(b.login(victim), "acme/100")
	judged := func(tries int, guesser func(i int) *siptest.Phone) (count int) {
		for i := range tries {
			if b.login(guesser(i)) == forbidden {
				count++
			}
		}
		return count
	}
	const neighbour = "198.51.100.7:6000"
	if n := judged(1000, func(i int) *siptest.Phone { return phone("100", strconv.Itoa(i), neighbour) }); n != 10 {
		t.Errorf("%d guesses at one password were judged", n)
	}
	b.want(b.login(phone("100", "secret", neighbour)), throttled)
	if n := judged(1000, func(i int) *siptest.Phone { return phone(strconv.Itoa(1000+i), "1234", neighbour) }); n != 50 {
		t.Errorf("%d guesses at many extensions were judged", n)
	}
	b.want(b.login(phone("101", "secret", "198.51.100.7:5062")), "acme/101")
	if n := judged(200, func(i int) *siptest.Phone { return phone("100", "1234", fmt.Sprintf("198.51.101.%d:5060", i)) }); n != 50 {
		t.Errorf("%d guesses from many addresses were judged", n)
	}
	b.want(b.login(victim), "acme/100")
	b.now = b.now.Add(time.Minute)
	b.want(b.login(phone("100", "secret", neighbour)), "acme/100")
}

func TestTrunksAreKnownByAddress(t *testing.T) {
	b := newBench(t)
	b.guard.SetHosts(map[string][]netip.AddrPort{"named": {netip.MustParseAddrPort("203.0.113.5:5060")}})
	for source, want := range map[string]string{
		"203.0.113.1:5070": "/a", "203.0.113.1:5080": "/b", "203.0.113.1:999": "/a", "203.0.113.5:999": "/named",
		"203.0.114.77:5060": "/named", "203.0.113.9:5061": "407 stale=false", "203.0.113.2:5070": "407 stale=false",
	} {
		p := phone("+15550100", "", source)
		b.want(b.check(p, p.Invite("+15550111")), want)
	}
	p := phone("+15550100", "", "203.0.113.1:5080")
	b.want(b.check(p, bytes.Replace(p.Invite("me"), []byte(" SIP/2.0"), []byte(";trunk=b2 SIP/2.0"), 1)), "/b2")
	b.want(b.check(p, p.Register()), "401 stale=false")
	p = phone("100", "secret", "203.0.113.1:999")
	b.want(b.check(p, p.Invite("101")), "407 stale=false")
}

func TestFeatureServerOnAConnectionMayUseAPhonesName(t *testing.T) {
	b, server, desk := newBench(t), phone("100", "", "203.0.113.20:40001"), phone("100", "secret", "203.0.113.20:40002")
	b.want(b.check(server, server.Invite("101")), "407 stale=false")
	server.Flow.Transport, desk.Flow.Transport = sip.TCP, sip.TCP
	b.want(b.login(desk), "acme/100")
	b.want(b.check(server, server.Invite("101")), "/pbx")
	desk.Challenge = nil
	b.want(b.check(desk, desk.Invite("101")), "407 stale=false")
}

func TestAPhoneIsNotTakenForAnotherTenantsFeatureServer(t *testing.T) {
	b, desk := newBench(t), phone("100", "other", "203.0.113.20:40002")
	desk.Domain, desk.Flow.Transport = "moved.test", sip.TCP
	b.want(b.check(desk, desk.Invite("101")), "407 stale=false")
}

func TestPhoneThatHidesItsFromIsKnownByAnotherHeader(t *testing.T) {
	for _, line := range []string{`P-Preferred-Identity: "A, B" <sip:100@acme.test>`, "Remote-Party-ID: <sip:100@acme.test>;privacy=full"} {
		b, p := newBench(t), phone("100", "secret", office)
		invite := func() []byte {
			return bytes.Replace(p.Invite("101", line), []byte("From: <sip:100@acme.test>"), []byte("From: <sip:anonymous@anonymous.invalid>"), 1)
		}
		b.want(b.check(p, invite()), "407 stale=false")
		b.want(b.check(p, invite()), "acme/100")
	}
}

func TestUnknownDomainsHaveAllowancesLikeTenants(t *testing.T) {
	b := newBench(t)
	guess := func(domain string) string {
		p := phone("777", "wrong", "198.51.100.66:5060")
		p.Domain = domain
		return b.login(p)
	}
	for range 10 {
		guess("first.test")
	}
	b.want(guess("FIRST.test"), "403 Too Many Wrong Passwords")
	b.want(guess("second.test"), "403 Forbidden")
	b.want(guess("acme.test"), "403 Forbidden")
}

func TestGuessersLockOutNoPhoneThatIsRegisteredElsewhere(t *testing.T) {
	b, reads := newBench(t), 0
	working, neighbour := phone("100", "secret", "198.51.100.1:5060"), phone("101", "secret", "198.51.100.2:5060")
	b.guard.Sources = func(who auth.Caller, done func([]netip.AddrPort)) {
		reads++
		done(map[string][]netip.AddrPort{"100": {working.Flow.Remote}, "101": {neighbour.Flow.Remote}}[who.Extension])
	}
	login := func(p *siptest.Phone) (answer string) {
		b.check(p, p.Register())
		data := p.Register()
		check := func() { answer = b.check(p, data) }
		if !b.guard.Recall(b.now, b.dir, siptest.Parse[*sipgo.Request](t, data), p.Flow, check) {
			check()
		}
		return answer
	}
	for i := range 60 {
		b.login(phone("100", "wrong", fmt.Sprintf("198.51.100.%d:5060", 10+i/10)))
	}
	for i := range 600 { // From behind the neighbour's NAT, at other extensions.
		b.login(phone(strconv.Itoa(1000+i), "wrong", fmt.Sprintf("198.51.100.2:%d", 6000+i)))
	}
	for range 500 {
		b.want(login(phone("100", "secret", "198.51.100.10:5060")), "403 Too Many Wrong Passwords")
	}
	b.want(fmt.Sprint(reads), "50")
	b.want(login(working), "acme/100")
	b.want(login(neighbour), "acme/101")
}

func TestAccountsAtOneCarrierAreToldApart(t *testing.T) {
	b, network := newBench(t), []netip.Prefix{netip.MustParsePrefix("203.0.113.0/24")}
	var err error
	if b.dir, err = directory.Build(directory.File{Tenants: []directory.Tenant{{Name: "acme", Domain: "acme.test"}}, Trunks: []directory.Trunk{
		{Name: "a", Host: "203.0.113.1", Username: "7001", Password: "x"}, {Name: "b", Host: "203.0.113.1", Username: "7002@carrier.test", Password: "x"},
		{Name: "c", Host: "203.0.113.2", Username: "+15550103", Password: "x", Sources: network}, {Name: "d", Host: "203.0.113.1", Domain: "d.carrier.test"},
		{Name: "pbx", Host: "203.0.113.20", Serves: []string{"acme"}},
	}}); err != nil {
		t.Fatal(err)
	}
	for _, c := range []struct{ source, target, to, want string }{
		{"203.0.113.1", "7002@us", "+15550111@us", "/b"}, {"203.0.113.1", "+15550111@us", "7002@us", "/b"}, {"203.0.113.1", "7002@us", "7001@us", "/b"},
		{"203.0.113.1", "%2B15550103@us", "1@us", "/c"}, {"203.0.113.1", "1@us", "1@D.carrier.test", "/d"}, {"203.0.113.1", "1@us", "1@us", "/a"},
		{"203.0.113.1", "7002@us;trunk=a", "1@us", "/a"}, {"203.0.113.20", "+15550103@us", "1@us", "/pbx"}, {"203.0.113.2", "7002@us", "1@us", "/c"},
	} {
		p := phone("+15550100", "", c.source+":5060")
		request := bytes.Replace(p.Invite("x"), []byte("sip:x@"+p.Domain), []byte("sip:"+c.target), 1)
		if got := b.check(p, bytes.Replace(request, []byte("sip:x@"+p.Domain), []byte("sip:"+c.to), 1)); got != c.want {
			t.Errorf("%+v: %s", c, got)
		}
	}
}
