package link

import (
	"math/rand/v2"
	"testing"
	"time"
)

func probeAlone(m *Meter, now, calm time.Duration) (number uint32, due bool) {
	for _, number = range Round([]*Meter{m}, now, calm) {
		due = true
	}
	return number, due
}

// measure probes a link for a time, and returns when it was first found bad, or 0, and the probes sent.
func measure(m *Meter, from, length time.Duration, passes func(now time.Duration) bool) (badAfter time.Duration, sent int) {
	for now := from; now < from+length; now += BriskProbes {
		if number, due := probeAlone(m, now, 100*time.Millisecond); due {
			sent++
			if there, back := passes(now), passes(now); there && back {
				m.Answered(number, now)
			}
		}
		if _, bad := m.Judge(now); bad && badAfter == 0 {
			badAfter = now - from
		}
	}
	return badAfter, sent
}

func TestAFarLinkIsProbedCalmlyOnceItsRoundTripIsKnown(t *testing.T) {
	const trip = 8 * BriskProbes
	var m Meter
	sent := map[time.Duration]uint32{}
	for now := time.Duration(0); now < 10*time.Second; now += BriskProbes {
		if number, was := sent[now-trip]; was {
			m.Answered(number, now)
		}
		if number, due := probeAlone(&m, now, 100*time.Millisecond); due {
			sent[now] = number
		}
	}
	if m.RoundTrip() != trip || len(sent) > 110 {
		t.Errorf("a round trip of %v, after %d probes", m.RoundTrip(), len(sent))
	}
}

func losing(share float64, seed uint64) func(time.Duration) bool {
	r := rand.New(rand.NewPCG(seed, 0))
	return func(time.Duration) bool { return r.Float64() >= share }
}

func TestHeavyLossIsFoundInTime(t *testing.T) {
	for share, limit := range map[float64]time.Duration{1: 1600 * time.Millisecond, 0.5: 2500 * time.Millisecond, 0.22: 3500 * time.Millisecond} {
		for seed := range uint64(200) {
			var m Meter
			measure(&m, 0, time.Minute, losing(0, 0))
			if after, _ := measure(&m, time.Minute, limit, losing(share, seed)); after == 0 {
				t.Fatalf("seed %d: a loss of %v each way was not found in %v", seed, share, limit)
			}
			measure(&m, time.Minute+limit, 500*time.Millisecond, losing(0, 0))
			if _, bad := m.Judge(time.Minute + limit + 500*time.Millisecond); bad {
				t.Fatalf("seed %d: the link is still bad half a second after it was mended", seed)
			}
		}
	}
}

func TestLightLossAndShortOutagesAreNoFault(t *testing.T) {
	if after, _ := measure(new(Meter), 0, 10*time.Hour, losing(0.01, 1)); after != 0 {
		t.Errorf("1%% of loss was a fault after %v", after)
	}
	blips := func(now time.Duration) bool { return now%(5*time.Second) > 900*time.Millisecond }
	if after, _ := measure(new(Meter), 0, time.Hour, blips); after != 0 {
		t.Errorf("an outage of 900 ms was a fault after %v", after)
	}
	if _, sent := measure(new(Meter), 0, 10*time.Second, losing(0, 0)); sent != 100 {
		t.Errorf("a good link got %d probes in 10 s", sent)
	}
}

func TestALinkIsSilentSoonAfterItsCutAndNotForALostProbe(t *testing.T) {
	const trip, calm, step = 70 * time.Millisecond, 100 * time.Millisecond, 10 * time.Millisecond
	for cut := 2 * time.Second; cut < 2*time.Second+calm; cut += step {
		var m Meter
		echoes, now := map[time.Duration]uint32{}, time.Duration(0)
		for ; !m.Silent(now) && now < time.Minute; now += step {
			if number, due := probeAlone(&m, now, calm); due && number%7 > 1 && now+trip/2 < cut || due && now < time.Second {
				echoes[now+trip] = number
			}
			if number, comes := echoes[now]; comes {
				m.Answered(number, now)
			}
		}
		if now < cut || now > cut+350*time.Millisecond {
			t.Errorf("cut at %v, and silent at %v", cut, now)
		}
	}
}
