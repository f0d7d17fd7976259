package relay

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"stayline/internal/media"
)

func TestOnlyAServerWithCallsIsSwampedAndOnlyByLastingLateness(t *testing.T) {
	idleAndStalled, calm := lateness{behind: 1, overslept: time.Second, missed: true}, lateness{overslept: time.Millisecond, loaded: true}
	late, easing := lateness{behind: 0.5, loaded: true, missed: true}, lateness{behind: 0.15, loaded: true, missed: true}
	busy := lateness{behind: 0.5, overslept: time.Second, loaded: true}
	lasting := slices.Repeat([]lateness{late}, 10)
	for name, test := range map[string]struct {
		spans   []lateness
		swamped bool
	}{
		"a host that stalls an idle server": {slices.Repeat([]lateness{idleAndStalled}, 20), false},
		"stalls now and then":               {slices.Concat(lasting[1:], []lateness{calm}, lasting[1:]), false},
		"late, with no audio lost":          {slices.Repeat([]lateness{busy}, 20), false},
		"a crowded moment of 4.5 s":         {lasting[1:], false},
		"lasting lateness":                  {lasting, true},
		"eased a little by refusals":        {slices.Concat(lasting, []lateness{easing, easing, calm}), true},
		"over":                              {slices.Concat(lasting, []lateness{calm, calm}), false},
	} {
		var s starvation
		for _, span := range test.spans {
			s.judge(span)
		}
		if s.swamped.Load() != test.swamped {
			t.Errorf("%s: swamped is %t", name, !test.swamped)
		}
	}
}

func TestAStarvedRelayDoesNotTakeItsOwnGapsForAnEndsSilence(t *testing.T) {
	const heard, step = time.Hour, 100 * time.Millisecond
	for name, test := range map[string]struct {
		loaded bool
		// For how long after the end's last packet the relay does not run, and then finds its lanes late.
		stands, late time.Duration
		reported     time.Duration
	}{
		"prompt":             {true, 0, 0, media.StoppedAfter},
		"nearly idle":        {false, time.Second, 0, media.StoppedAfter},
		"late for a second":  {true, 0, time.Second, time.Second + media.StoppedAfter},
		"stands, and wakes":  {true, time.Second, time.Second + step, time.Second + step + media.StoppedAfter},
		"late for all times": {true, 0, time.Hour, longestUnsure},
	} {
		a := &anchor{at: netip.MustParseAddrPort("192.0.2.1:20000")}
		check(t, a.install(&media.Spec{Anchor: a.at}, heard, 0, nil))
		a.heard, a.hasNews = heard, true
		a.takeReport(heard, time.Time{}, false)
		var s starvation
		s.judge(lateness{loaded: test.loaded})
		s.readAt.Store(int64(heard))
		quiet := step
		for ; quiet < time.Minute; quiet += step {
			now := heard + quiet
			if quiet > test.stands {
				if s.readAt.Store(int64(now)); quiet <= test.late {
					s.missedAt.Store(int64(now))
				}
			}
			if _, due := a.takeReport(now, time.Time{}, s.misses(now)); due {
				break
			}
		}
		if quiet != test.reported {
			t.Errorf("%s: the stop is reported after %v, and not %v", name, quiet, test.reported)
		}
	}
}
