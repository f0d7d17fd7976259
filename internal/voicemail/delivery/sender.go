package delivery

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"stayline/internal/base/trouble"
	"stayline/internal/ledger"
	"stayline/internal/ledger/outbox"
	"stayline/internal/sounds"
)

const (
	// The pause after a failure doubles between these bounds.
	firstRetry, longestRetry = 2 * time.Second, 10 * time.Minute
	// giveUpAfter is as long as mail servers try (RFC 5321 §4.5.4.1). The message or recording itself stays.
	giveUpAfter = 5 * 24 * time.Hour
	countEvery  = 5 * time.Second
)

// outgoing is an item that is ready to be sent.
type outgoing struct {
	what  string
	id    sounds.ID
	since time.Time
	// receiver, if set, is not tried again in a round in which it has failed, so that it holds up no other.
	receiver string
	send     func(context.Context) error
}

// sender sends the items of one outbox that are due. Every member does, so one that cannot reach the receiver holds up none for long.
type sender struct {
	Config
	box     outbox.Box
	slots   chan struct{} // For the items in hand.
	tasks   *sync.WaitGroup
	trouble trouble.Kind
	waiting prometheus.Gauge
	tries   *prometheus.CounterVec
	// prepare returns nil for an item that is not to be sent.
	prepare func(context.Context, outbox.Item) (*outgoing, error)
	// holdsBack is how long an item must have been due before this member tries it.
	holdsBack time.Duration

	countedAt time.Time
	shares    shares
	inHand    sync.Map // By About.
	failed    sync.Map // The error of each receiver that has failed in this round.
}

// round does not wait for the items that it begins, so that a slow one holds up no other.
func (s *sender) round(ctx context.Context) error {
	s.count(ctx)
	s.failed.Clear()
	patience, cancel := context.WithTimeout(ctx, pollEvery)
	defer cancel()
	now := s.Now().Add(-s.holdsBack)
	for note, err := range ledger.EachNote(ctx, s.Copy, string(s.box)) {
		if err != nil {
			return err
		}
		if item, err := outbox.Read(note); err != nil {
			s.Troubles.Raise(s.trouble, unreadable(note.Key).Error())
		} else if item.Due.After(now) {
			break
		} else {
			s.begin(ctx, patience, item)
		}
	}
	return nil
}

// begin leaves an item to a later round if its tenant's share stays full until patience ends.
func (s *sender) begin(ctx, patience context.Context, item outbox.Item) {
	if _, taken := s.inHand.LoadOrStore(item.About, true); taken {
		return
	}
	release, taken := s.shares.take(patience, item.About)
	if !taken {
		s.inHand.Delete(item.About)
		return
	}
	s.slots <- struct{}{}
	s.tasks.Go(func() {
		defer release()
		defer func() { <-s.slots }()
		defer s.inHand.Delete(item.About)
		s.try(ctx, item)
	})
}

func (s *sender) count(ctx context.Context) {
	if time.Since(s.countedAt) < countEvery {
		return
	}
	waiting := 0
	for _, err := range ledger.EachNote(ctx, s.Copy, string(s.box)) {
		if err != nil {
			return
		}
		waiting++
	}
	s.countedAt = time.Now()
	s.waiting.Set(float64(waiting))
}

func (s *sender) try(ctx context.Context, item outbox.Item) {
	held, won := s.claim(ctx, item)
	if !won {
		return
	}
	out := &outgoing{what: item.About, since: s.Now()}
	var wanted bool
	failure := held.during(ctx, func() error {
		reading, cancel := context.WithTimeout(ctx, ledgerPatience)
		defer cancel()
		prepared, err := s.prepare(reading, item)
		if wanted = prepared != nil; !wanted || err != nil {
			return err
		}
		out = prepared
		return s.send(ctx, out)
	})
	outcome := s.box.Remove
	switch {
	case failure == nil && !wanted:
	case failure == nil:
		s.tries.WithLabelValues("sent").Inc()
	case s.Now().Sub(out.since) > giveUpAfter:
		s.tries.WithLabelValues("given_up").Inc()
		s.Log.Error("a delivery is given up", "what", out.what, "id", out.id, "error", failure)
	default:
		s.tries.WithLabelValues("failed").Inc()
		s.Troubles.Raise(s.trouble, fmt.Sprintf("%s waits: %v", out.what, failure))
		outcome = held.replacing(held.putOff(min(firstRetry<<min(item.Tries, 16), longestRetry)))
	}
	held.end(ctx, outcome)
}

func (s *sender) send(ctx context.Context, out *outgoing) error {
	if failure, failed := s.failed.Load(out.receiver); failed {
		return failure.(error)
	}
	err := out.send(ctx)
	if err != nil && out.receiver != "" {
		s.failed.Store(out.receiver, err)
	}
	return err
}
