package agree

import (
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"stayline/internal/base/clock"
	"stayline/internal/base/ident"
	"stayline/internal/base/keys"
	"stayline/internal/base/nettest"
	"stayline/internal/cluster"
	"stayline/internal/store/probe"
)

// site is three members' places, at which nodes with wrong wall clocks start.
type site struct {
	*testing.T
	secret  keys.Secret
	members []cluster.Member
	delay   atomic.Int64 // Of each answer.
}

func newSite(t *testing.T) *site {
	s := &site{T: t, secret: keys.NewSecret()}
	for ip := nettest.Loopback24(t).Addr().Next(); len(s.members) < 3; ip = ip.Next() {
		s.members = append(s.members, cluster.Member{
			Name: ident.NodeName(fmt.Sprint("m", len(s.members))), Endpoint: ident.Endpoint{AddrPort: netip.AddrPortFrom(ip, 7400)},
		})
	}
	return s
}

func (s *site) tls(place int) *tls.Config {
	config, err := s.secret.TLS("node", s.members[place].Endpoint.Addr())
	nettest.Must(s, err)
	return config
}

// server returns a node whose machine's wall clock is wrong by an offset.
func (s *site) server(wrong time.Duration) *Keeper {
	k := &Keeper{
		Calendar: clock.NewCalendar(), Wall: func() time.Time { return time.Now().Add(wrong) },
		Probe: probe.NewClient(&net.Dialer{}, s.tls(0)), Members: func() []cluster.Member { return s.members }, Log: slog.New(slog.DiscardHandler),
	}
	k.Calendar.Correct(wrong, 0)
	s.Cleanup(k.Probe.Close)
	return k
}

func (s *site) member(place int, wrong time.Duration) (k *Keeper, stop func()) {
	k, mux := s.server(wrong), http.NewServeMux()
	k.Serve(mux)
	listener, err := tls.Listen("tcp", s.members[place].Endpoint.For(ident.MemberProbe).String(), s.tls(place))
	nettest.Must(s, err)
	server := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		time.Sleep(time.Duration(s.delay.Load()))
		mux.ServeHTTP(w, r)
	})}
	go func() { _ = server.Serve(listener) }()
	stop = func() { _, _ = server.Close(), listener.Close() }
	s.Cleanup(stop)
	return k, stop
}

// settle compares each calendar in turn, and expects it to end up wrong by an offset, give or take the asking.
func (s *site) settle(want time.Duration, nodes ...*Keeper) {
	s.Helper()
	for i, k := range nodes {
		k.compare(s.Context())
		if got := time.Until(k.Calendar.Now()); !k.Agreed() || (got-want).Abs() > 2*patience {
			s.Fatalf("node %d is wrong by %v, not %v; agreed: %v", i, got, want, k.Agreed())
		}
	}
}

func TestWrongWallClocksAreOutvoted(t *testing.T) {
	s := newSite(t)
	ahead, _ := s.member(0, 365*24*time.Hour)
	behind, _ := s.member(1, -time.Hour)
	right, _ := s.member(2, 0)
	s.settle(0, ahead, behind, right, s.server(time.Hour), s.server(-time.Minute))
}

func TestTheClustersTimeOutlastsEveryMembersRestart(t *testing.T) {
	s := newSite(t)
	var members [3]*Keeper
	var stops [3]func()
	for i := range members {
		members[i], stops[i] = s.member(i, -time.Hour)
	}
	s.settle(-time.Hour, members[:]...)
	for i := range members { // Their wall clocks have been put right, but live calls have the old time.
		stops[i]()
		members[i], _ = s.member(i, 0)
		s.settle(-time.Hour, members[:]...)
	}

	before, began := members[0].Calendar.Now(), time.Now()
	time.Sleep(200 * time.Millisecond)
	passed := time.Since(began)
	if gained := members[0].Calendar.Now().Sub(before) - passed; gained < 50*time.Microsecond {
		t.Errorf("in %v the calendar gained only %v toward the wall clocks", passed, gained)
	}
}

func TestAMinorityThatHasJustStartedSetsNoTime(t *testing.T) {
	s := newSite(t)
	lone, _ := s.member(0, time.Hour)
	if lone.compare(t.Context()); lone.Agreed() {
		t.Fatal("one member of three agreed with itself")
	}
	right, _ := s.member(1, 0)
	s.settle(0, lone, right)
}

func TestSlowAnswersMoveNothing(t *testing.T) {
	s := newSite(t)
	for i := range s.members {
		s.member(i, 0)
	}
	s.delay.Store(int64(4 * tolerance))
	k := s.server(0)
	s.settle(0, k, k)
	before := time.Now()
	if now := k.Calendar.Now(); now.Before(before.Add(-time.Millisecond)) || now.After(time.Now().Add(time.Millisecond)) {
		t.Errorf("the calendar moved by %v", now.Sub(before))
	}
}
