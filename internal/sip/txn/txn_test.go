package txn

import (
	"slices"
	"testing"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/sip"
)

var start = time.Date(2026, 1, 1, 0, 0, 0, 0, time.UTC)

// schedule returns the seconds at which a timer fires; the last is its timeout.
func schedule(t *testing.T, timer *Timer, tick func(time.Time) Action) (seconds []float64) {
	for at := timer.Deadline(); !at.IsZero(); at = timer.Deadline() {
		if tick(at.Add(-time.Millisecond)) != Wait || (tick(at) == TimedOut) != timer.Deadline().IsZero() {
			t.Fatalf("the wrong action at %v", at.Sub(start))
		}
		seconds = append(seconds, at.Sub(start).Seconds())
	}
	return seconds
}

func TestTimers(t *testing.T) {
	capped := []float64{0.5, 1.5, 3.5, 7.5, 11.5, 15.5, 19.5, 23.5, 27.5, 31.5, 32}
	for name, c := range map[string]struct {
		method     sipgo.RequestMethod
		transport  sip.Transport
		proceeding bool
		want       []float64
	}{
		"INVITE":            {sipgo.INVITE, sip.UDP, false, []float64{0.5, 1.5, 3.5, 7.5, 15.5, 31.5, 32}},
		"INVITE that rings": {sipgo.INVITE, sip.UDP, true, nil},
		"BYE":               {sipgo.BYE, sip.UDP, false, capped},
		"BYE after a 100":   {sipgo.BYE, sip.UDP, true, []float64{0.5, 4.5, 8.5, 12.5, 16.5, 20.5, 24.5, 28.5, 32}},
		"BYE over TCP":      {sipgo.BYE, sip.TCP, false, []float64{32}},
	} {
		client := Start(start, c.method, 1, c.transport)
		if c.proceeding {
			client.Provisional()
		}
		if got := schedule(t, &client.Timer, client.Tick); !slices.Equal(got, c.want) {
			t.Errorf("%s: %v", name, got)
		}
	}
	server := Server{Flow: sip.Flow{Transport: sip.TLS}}
	server.AwaitAck(start)
	if got := schedule(t, &server.Timer, server.Tick); !slices.Equal(got, capped) {
		t.Errorf("a response over TLS: %v", got)
	}
	client := Start(start, sipgo.INVITE, 1, sip.TLS)
	client.Insist(start, sip.TLS)
	if got := schedule(t, &client.Timer, client.Tick); !slices.Equal(got, []float64{1, 3, 7, 15, 31, 32}) {
		t.Errorf("an insistent INVITE over TLS: %v", got)
	}
}
