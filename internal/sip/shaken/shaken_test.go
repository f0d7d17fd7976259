package shaken

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"stayline/internal/base/nettest"
	"stayline/internal/sip/shaken/shakentest"
)

const from, to, third = "+12025550100", "+12025550199", "+12025550150"

// open returns a service that finds its own certificate at every URL.
func open(t testing.TB) *Service {
	provider := shakentest.New(t, "https://certs.test/a.pem")
	s, err := Open(provider.Shaken)
	nettest.Must(t, err)
	s.certificates.fetch = func(context.Context, string) ([]byte, error) { return provider.Chain, nil }
	return s
}

func signedBy(t testing.TB, s *Service) Invite {
	identity, err := s.Sign(Claims{From: from, To: to, Attestation: Full, At: time.Now()})
	nettest.Must(t, err)
	return Invite{Identities: []string{identity}, From: from, Asserted: from, Called: to, To: to, At: time.Now()}
}

func TestOutcomes(t *testing.T) {
	stranger := open(t)
	for i, c := range []struct {
		want   Outcome
		change func(*Service, *Invite)
	}{
		{Passed, func(*Service, *Invite) {}},
		{Stale, func(_ *Service, call *Invite) { call.At = call.At.Add(2 * time.Minute) }},
		{Stale, func(_ *Service, call *Invite) { call.At = call.At.Add(-2 * time.Minute) }},
		{WrongNumber, func(_ *Service, call *Invite) { call.From, call.Asserted = third, third }},
		{WrongNumber, func(_ *Service, call *Invite) { call.Called, call.To = third, third }},
		{Forwarded, func(_ *Service, call *Invite) { call.Called = third }},
		{Forwarded, func(_ *Service, call *Invite) { call.From = third }},
		{Malformed, func(_ *Service, call *Invite) { call.Identities[0] = "a.b.c" }},
		{BadSignature, func(_ *Service, call *Invite) { *call = signedBy(t, stranger) }},
		{Untrusted, func(s *Service, call *Invite) {
			*call, s.certificates.fetch = signedBy(t, stranger), stranger.certificates.fetch
		}},
		{NoCertificate, func(s *Service, _ *Invite) {
			s.certificates.fetch = func(context.Context, string) ([]byte, error) { return []byte("<html>"), nil }
		}},
		{Unchecked, func(s *Service, _ *Invite) { s.certificates = nil }},
	} {
		s := open(t)
		call := signedBy(t, s)
		c.change(s, &call)
		if got := s.Verify(t.Context(), call); got.Outcome != c.want || (got.Attestation == Full) != (c.want == Passed) {
			t.Errorf("case %d: %v, not %s", i, got, c.want)
		}
	}
}

func TestCertificateIsFetchedOnceAndOutlastsItsHostButNotItsDate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, fetches, down := open(t), 0, false
		fetch := s.certificates.fetch
		s.certificates.fetch = func(ctx context.Context, url string) ([]byte, error) {
			time.Sleep(time.Second)
			if fetches++; down {
				return nil, errors.New("down")
			}
			return fetch(ctx, url)
		}
		for _, c := range []struct {
			after   time.Duration
			down    bool
			want    Outcome
			fetches int
		}{
			{0, false, Passed, 1}, {time.Minute, false, Passed, 1}, {2 * time.Hour, true, Passed, 2}, {0, true, Passed, 2},
			{keepFor, true, NoCertificate, 3}, {0, false, NoCertificate, 3}, {time.Minute, false, Passed, 4}, {5 * time.Hour, false, Untrusted, 5},
		} {
			time.Sleep(c.after)
			down = c.down
			for range 20 {
				go func() {
					if got := s.Verify(t.Context(), signedBy(t, s)); got.Outcome != c.want {
						t.Errorf("%+v: %v", c, got)
					}
				}()
			}
			time.Sleep(2 * time.Second)
			if synctest.Wait(); fetches != c.fetches {
				t.Fatalf("%+v: %d fetches", c, fetches)
			}
		}
	})
}

func TestSlowHostLeavesRoomForOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := open(t)
		var stuck atomic.Int32
		fetch := s.certificates.fetch
		s.certificates.fetch = func(ctx context.Context, url string) ([]byte, error) {
			if strings.Contains(url, "slow") {
				stuck.Add(1)
				time.Sleep(fetchTime)
			}
			return fetch(ctx, url)
		}
		for i := range 1000 {
			go s.certificates.get(t.Context(), fmt.Sprint("https://slow.test/", i), time.Now())
		}
		synctest.Wait()
		if got := s.Verify(t.Context(), signedBy(t, s)); got.Outcome != Passed || stuck.Load() != maxFetchesOfHost {
			t.Errorf("%v beside %d fetches", got, stuck.Load())
		}
		time.Sleep(2 * fetchTime)
	})
}

// Nothing is dialled here.
func TestGuardTellsPublicFromInternal(t *testing.T) {
	for refused, addresses := range map[bool]string{
		false: "198.51.100.1:443 [2001:db8::1]:8443",
		true: "127.0.0.1:443 0.0.0.0:443 10.0.0.1:443 172.16.0.1:80 192.168.0.1:80 169.254.0.1:80 100.64.0.1:80 224.0.0.1:80 198.51.100.1:5060 " +
			"[::1]:443 [::ffff:10.0.0.1]:443 [fd00::1]:443 [fe80::1%eth0]:443 [64:ff9b::a00:1]:443 [2002:a00:1::]:443 nonsense",
	} {
		for address := range strings.FieldsSeq(addresses) {
			if err := (guard{}).control("tcp", address, nil); (err != nil) != refused {
				t.Errorf("%s: %v", address, err)
			}
		}
	}
}

func TestFetchKeepsToItsLimits(t *testing.T) {
	var served atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch served.Add(1); r.URL.Path {
		case "/moved":
			http.Redirect(w, r, "/", http.StatusFound)
		case "/large":
			_, _ = w.Write(make([]byte, maxChain+1))
		}
	}))
	defer server.Close()
	closed, opened := newFetcher(nil), newFetcher(guard{netip.MustParsePrefix("127.0.0.0/8")})
	closed.client.Timeout, opened.client.Timeout = time.Minute, time.Minute
	if _, err := closed.fetch(t.Context(), server.URL); !errors.Is(err, errInternal) || served.Load() > 0 {
		t.Errorf("by default: %v", err)
	}
	for path, fails := range map[string]bool{"/": false, "/moved": true, "/large": true} {
		if _, err := opened.fetch(t.Context(), server.URL+path); (err != nil) != fails {
			t.Errorf("%s: %v", path, err)
		}
	}
}

func TestKeyIsReadAsItIsSaved(t *testing.T) {
	provider := shakentest.New(t, "https://certs.test/a.pem")
	data, err := os.ReadFile(provider.KeyFile)
	nettest.Must(t, err)
	key := string(data)
	for text, good := range map[string]bool{
		"\ufeff" + strings.ReplaceAll(key, "\n", "\r\n"): true, string(provider.Chain) + key: true, string(provider.Chain): false, "": false,
	} {
		nettest.Must(t, os.WriteFile(provider.KeyFile, []byte(text), 0o600))
		if _, err := Open(provider.Shaken); (err == nil) != good {
			t.Errorf("%.30q: %v", text, err)
		}
	}
}

func FuzzStrangersTokenNeverPasses(f *testing.F) {
	s, call := open(f), signedBy(f, open(f))
	f.Add(call.Identities[0])
	f.Fuzz(func(t *testing.T, identity string) {
		call.Identities = []string{identity}
		if s.Verify(t.Context(), call).Outcome == Passed {
			t.Error("it passed")
		}
	})
}

func BenchmarkSign(b *testing.B) {
	s := open(b)
	for b.Loop() {
		signedBy(b, s)
	}
}

func BenchmarkVerify(b *testing.B) {
	s := open(b)
	call := signedBy(b, s)
	for b.Loop() {
		s.Verify(b.Context(), call)
	}
}

func TestAGoodTokenPassesWhateverComesBeforeIt(t *testing.T) {
	s := open(t)
	for other, alone := range map[string]Outcome{`..c2ln;info=<https://certs.test/a.pem>;ppt="rcd"`: Unsigned, "a.b.c": Malformed, signedBy(t, open(t)).Identities[0]: BadSignature} {
		call := signedBy(t, s)
		call.Identities = []string{other, call.Identities[0]}
		if got := s.Verify(t.Context(), call); got.Outcome != Passed || Origin(call.Identities) != from {
			t.Errorf("after %s: %v, from %q", other, got, Origin(call.Identities))
		}
		if call.Identities = call.Identities[:1]; s.Verify(t.Context(), call).Outcome != alone {
			t.Errorf("%s alone is not %s", other, alone)
		}
	}
}

func TestNumbersAreComparedHoweverTheyAreWritten(t *testing.T) {
	s := open(t)
	for _, c := range []struct {
		orig, dest, shown string
		want              Outcome
	}{
		{from, to, "2025550100", Passed},
		{"2025550100", "2025550199", from, Passed},
		{from, "9990" + to[1:], from, Passed},
		{from, to, "5550100", WrongNumber},
		{from, to, "+2025550100", WrongNumber},
		{"+6562345678", to, "+16562345678", WrongNumber}, // One is in Singapore, and the other in Florida.
		{"+4915123456789", to, "+15123456789", WrongNumber},
	} {
		identity, err := s.Sign(Claims{From: c.orig, To: c.dest, Attestation: Full, At: time.Now()})
		nettest.Must(t, err)
		if got := s.Verify(t.Context(), Invite{Identities: []string{identity}, From: c.shown, Called: to, At: time.Now()}); got.Outcome != c.want {
			t.Errorf("%+v: %v", c, got)
		}
	}
}

func TestATokenIsFoundBesideOtherKinds(t *testing.T) {
	const compact = "..c2ln;info=<https://certs.test/a,b.pem>"
	s := open(t)
	call := signedBy(t, s)
	for header, want := range map[string]Outcome{compact: Unsigned, compact + ", " + call.Identities[0]: Passed, "a.b.c;ppt=div," + call.Identities[0]: Passed} {
		call.Identities = []string{header}
		if got := s.Verify(t.Context(), call); got.Outcome != want || (Origin(call.Identities) == from) != (want == Passed) {
			t.Errorf("%.50s: %v from %q", header, got, Origin(call.Identities))
		}
	}
}
