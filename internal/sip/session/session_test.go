package session

import (
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"stayline/internal/sip/sdp"
)

var (
	site = Site{RTP: netip.MustParseAddrPort("192.0.2.1:20000"), Rand: rand.New(rand.NewPCG(1, 1))}
	now  = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
)

func described(codecs ...sdp.Codec) sdp.Description {
	return sdp.Description{RTP: netip.MustParseAddrPort("198.51.100.1:4000"), Codecs: codecs}
}

// agreed returns a session in which we have answered an offer.
func agreed(t *testing.T, offer sdp.Description, peer Peer) *Session {
	t.Helper()
	s := &Session{Remote: offer}
	answer, ok := s.Answer(site, offer, peer)
	if !ok {
		t.Fatal("no answer")
	}
	s.SetLocal(answer, site.Rand)
	return s
}

func TestExchangeEndsWithOurDescription(t *testing.T) {
	early, delayed := Begin(described(sdp.PCMU)), Begin(sdp.Description{})
	if early.Described() || delayed.Described() || early.Sent() != AnswerSent || delayed.Sent() != OfferSent || !delayed.Sent().Delayed() {
		t.Error(early, delayed)
	}
}

func TestAnswerHasOnlyWhatThePeerTakes(t *testing.T) {
	peer := Peer{Codecs: sdp.Codecs{sdp.PCMA}}
	if s := agreed(t, described(sdp.PCMU, sdp.PCMA), peer); len(s.Local.Codecs) != 1 || s.Local.Codecs[0].Type != sdp.PCMA.Type || s.Local.RTP != site.RTP {
		t.Errorf("%+v", s.Local)
	}
	if _, ok := new(Session).Answer(site, described(sdp.PCMU), peer); ok {
		t.Error("an offer without the peer's codec was answered")
	}
}

func TestVersionRisesOnlyWithAChangeAndIsNeverUsedTwice(t *testing.T) {
	s := agreed(t, described(sdp.PCMU), Peer{})
	first, same := s.Origin.Version, s.Reoffer(site, nil)
	moved := s.Reoffer(Site{RTP: netip.MustParseAddrPort("192.0.2.2:20000")}, nil)
	if s.Number(&same, site.Rand) != first || s.Number(&moved, site.Rand) != first+1 || s.Number(&same, site.Rand) != first+2 {
		t.Error("after a refused offer the version is", s.Version)
	}
}

func TestReofferFollowsThePeerUntilTheEndRefuses(t *testing.T) {
	s, wanted := agreed(t, described(sdp.PCMU), Peer{}), sdp.Codecs{sdp.PCMA}
	if !s.Mismatches(wanted) || s.Reoffer(site, wanted).Codecs[0].Type != sdp.PCMA.Type {
		t.Error("the end is not asked to change")
	}
	if s.RefusesChange = true; s.Mismatches(wanted) || s.Reoffer(site, wanted).Codecs[0].Type != sdp.PCMU.Type {
		t.Error("the end is asked again")
	}
}

func TestEncryptionCannotBeDroppedAndANewKeyNeedsAnOffer(t *testing.T) {
	offer := described(sdp.PCMU)
	offer.Profile, offer.Crypto = sdp.Secure, sdp.Crypto{Tag: 1, Suite: sdp.DefaultSuite, Key: "theirs"}
	s := agreed(t, offer, Peer{})
	if !s.Downgrades(described(sdp.PCMU)) || s.TakeAnswer(s.Local, 2, described(sdp.PCMU)) || s.Outdated(site.RTP) || s.Local.Crypto.Key == "theirs" {
		t.Errorf("%+v", s)
	}
	if s.RenewKey(site.Rand); !s.Outdated(site.RTP) {
		t.Error("the end need not be told of a new key")
	}
}

func TestScheduleTakesTheCarriersTurnOnlyAfterItsOwnWait(t *testing.T) {
	s, turns := Schedule{Wanted: true, NotBefore: now.Add(time.Second), NeedsTurn: true}, 0
	turn := func() time.Time { turns++; return now.Add(3 * time.Second) }
	for seconds, waiting := range []bool{true, true, true, false} {
		if s.Tick(now.Add(time.Duration(seconds)*time.Second), turn); s.Waiting() != waiting || turns != seconds || s.NeedsTurn != waiting {
			t.Errorf("at %d s: %+v after %d turns", seconds, s, turns)
		}
	}
}

func TestRefusedRefreshIsTriedAgainBeforeTheSessionLapses(t *testing.T) {
	var timer Timer
	timer.Renew(Timer{Seconds: 90, Ours: true}, now)
	due := timer.Due
	if !timer.Expired(due) || due != now.Add(45*time.Second) || !timer.Due.After(due) || !timer.Due.Before(timer.Lapses) {
		t.Errorf("%+v", timer)
	}
}
