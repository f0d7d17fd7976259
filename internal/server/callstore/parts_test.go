package callstore

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"stayline/internal/base/codec"
	"stayline/internal/base/keys"
	"stayline/internal/base/level"
	"stayline/internal/base/loop/looptest"
	"stayline/internal/call"
	"stayline/internal/cluster"
	"stayline/internal/ledger"
	"stayline/internal/ledger/ledgertest"
	"stayline/internal/server/part/parttest"
	"stayline/internal/sip/sdp"
)

// tapped keeps all that the members would write down.
type tapped struct {
	*ledgertest.Log
	written []byte
}

func (l *tapped) Propose(ctx context.Context, batch []byte, urgent bool, done func([]byte, error)) {
	l.written = append(l.written, batch...)
	l.Log.Propose(ctx, batch, urgent, done)
}

// given is a call with any value.
type given struct {
	call.Machine
	value        []byte
	confidential bool
}

func (g given) Encode(level.Level) []byte { return g.value }
func (g given) Confidential() bool        { return g.confidential }

// saver saves one call.
type saver struct {
	t       *testing.T
	loop    *looptest.Loop
	log     *tapped
	view    *cluster.View
	calls   *Store
	version Version
}

func newSaver(t *testing.T, secret keys.Secret) *saver {
	t.Helper()
	s := &saver{t: t, loop: looptest.New(), log: &tapped{Log: ledgertest.New()}, view: parttest.View(1)}
	s.calls = New(parttest.Env(s.loop, s.view, 1, parttest.Dead), ledgertest.SessionOn(t.Context(), s.log, 1), secret)
	return s
}

// begin leaves the answer to the loop's next turn.
func (s *saver) begin(value, audio []byte, confidential bool, behind *Version) {
	owned := cluster.Owned{ID: "a", Epoch: 1, Audio: audio, Summary: cluster.CallSummary{SavedAt: s.loop.Now(), StartedAt: time.Unix(1, 0)}}
	s.calls.Save([]Write{{Was: s.version, Owned: owned, Machine: given{call.New("a"), value, confidential}, Behind: behind}}, func(saves []Saved, err error) {
		if err != nil {
			s.t.Fatal(err)
		}
		s.version = saves[0].Version
	})
}

func (s *saver) save(value []byte, confidential bool) {
	s.begin(value, nil, confidential, nil)
	s.loop.Advance(time.Second)
}

func (s *saver) stored() *ledger.Call {
	for stored := range s.log.State.Unrecorded() {
		return stored
	}
	return nil
}

// fields are like a call's, of which a save changes a few.
type fields []string

func (f fields) change(random *rand.Rand) []byte {
	for range random.IntN(3) {
		f[1+random.IntN(len(f)-1)] = fmt.Sprint("field ", random.Uint64())
	}
	return codec.Encode(f)
}

func newFields(n int, random *rand.Rand) fields {
	f := fields{""}
	for len(f) < n {
		f = append(f, fmt.Sprint("field ", random.Uint64()))
	}
	return f
}

func TestAnHeirReadsTheLastSaveWhateverCameBefore(t *testing.T) {
	const key = sdp.DefaultSuite + " the key itself"
	for seed := range uint64(50) {
		random, s := rand.New(rand.NewPCG(seed, 0)), newSaver(t, keys.NewSecret())
		values, anchors := newFields(50, random), newFields(12, random)
		for n := range 60 {
			if s.view.Level = level.Five; n < int(seed%3) {
				s.view.Level = level.Four
			}
			if random.IntN(10) == 0 {
				values[0], anchors[0] = []string{"", key}[random.IntN(2)], []string{"", key}[random.IntN(2)]
			}
			var behind *Version
			if n > 0 && random.IntN(5) == 0 {
				s.begin(values.change(random), anchors.change(random), false, nil)
				behind = &s.version
			}
			value, audio := values.change(random), anchors.change(random)
			if random.IntN(10) == 0 {
				audio = nil
			}
			s.begin(value, audio, random.IntN(20) == 0, behind)
			s.loop.Advance(time.Second)
			gotValue, _, _ := s.calls.sealer.read("a", s.stored().Value)
			if got := s.calls.list(s.stored()); !bytes.Equal(gotValue, value) || !bytes.Equal(got.Audio, audio) || !got.Summary.SavedAt.Equal(s.loop.Now().Add(-time.Second)) {
				t.Fatalf("seed %d: save %d reads as %q and %+v", seed, n, gotValue, got)
			}
			if 100*len(s.stored().Value) > chainPercent*len(value) {
				t.Fatalf("seed %d: %d bytes are stored in %d", seed, len(value), len(s.stored().Value))
			}
		}
		if bytes.Contains(s.log.written, []byte("key itself")) {
			t.Fatalf("seed %d: the log has the key", seed)
		}
	}
}

func TestASaveSendsLittleMoreThanWhatHasChanged(t *testing.T) {
	const saves = 100
	for _, confidential := range []bool{false, true} {
		random, s := rand.New(rand.NewPCG(1, 0)), newSaver(t, keys.NewSecret())
		values := newFields(50, random)
		for range saves {
			s.save(values.change(random), confidential)
		}
		if each, whole := len(s.log.written)/saves, len(codec.Encode(values)); each > whole/4 {
			t.Errorf("with confidential %t a save of %d bytes sends %d", confidential, whole, each)
		}
	}
}

func TestAnHeirsSaveLeavesNothingUnderAnEarlierSecret(t *testing.T) {
	old, fresh := keys.NewSecret(), keys.NewSecret()
	accepting, _ := old.Accept(fresh)
	using, _ := accepting.Use()
	s, value := newSaver(t, old), codec.Encode(newFields(50, rand.New(rand.NewPCG(1, 0))))
	s.save(value, true)
	s.calls.sealer = newSealer(using)
	_, base, _ := s.calls.sealer.read("a", s.stored().Value)
	s.version.parts = &parts{value: base}
	s.save(value, true)
	if got, _, err := newSealer(fresh).read("a", s.stored().Value); !bytes.Equal(got, value) {
		t.Error("the new secret alone does not open it:", err)
	}
}

func TestASealedCallThatIsStrandedGetsARecord(t *testing.T) {
	for _, at := range []level.Level{level.Four, level.Five} {
		secret := keys.NewSecret()
		s := newSaver(t, secret)
		s.view.Level = at
		s.save(call.New("a").Encode(at), true)
		if record, err := Stranded(secret)(s.stored(), s.loop.Now(), s.loop.Now()); err != nil || record.ID != "a" {
			t.Errorf("at level %d the record is %+v: %v", at, record, err)
		}
	}
}
