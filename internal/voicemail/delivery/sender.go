package delivery

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"stayline/internal/base/trouble"
	"stayline/internal/ledger"
	"stayline/internal/ledger/notes"
	"stayline/internal/ledger/outbox"
	"stayline/internal/sounds"
)

const (
	// A member that tries an item first puts it off by claimTime, and more for a long one. If it dies, another then goes on.
	claimTime = 30 * time.Second
	// The pause after a failure doubles between these bounds.
	firstRetry, longestRetry = 2 * time.Second, 10 * time.Minute
	// giveUpAfter is as long as mail servers try (RFC 5321 §4.5.4.1). The message or recording itself stays.
	giveUpAfter = 5 * 24 * time.Hour
	countEvery  = 5 * time.Second
)

// outgoing is an item that is ready to be sent.
type outgoing struct {
	what      string
	id        sounds.ID
	since     time.Time
	extraTime time.Duration
	// receiver, if set, is not tried again in a round in which it has failed, so that it holds up no other.
	receiver string
	send     func(context.Context) error
}

// sender sends the items of one outbox that are due. Every member does, so one that cannot reach the receiver holds up none for long.
type sender struct {
	Config
	box     outbox.Box
	atOnce  int
	trouble trouble.Kind
	waiting prometheus.Gauge
	tries   *prometheus.CounterVec
	// prepare returns nil for an item that is not to be sent.
	prepare func(context.Context, outbox.Item) (*outgoing, error)

	countedAt time.Time
	failed    sync.Map // The error of each receiver that has failed in this round.
}

func (s *sender) round(ctx context.Context) error {
	s.count(ctx)
	s.failed.Clear()
	page, err := s.Copy.Find(ctx, notes.Query{Prefix: string(s.box), Limit: batchSize})
	var group errgroup.Group
	group.SetLimit(s.atOnce)
	now := s.Now()
	for _, note := range page.Notes {
		if item, err := outbox.Read(note); err == nil && !item.Due.After(now) {
			group.Go(func() error { return s.try(ctx, item) })
		}
	}
	return cmp.Or(group.Wait(), err)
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

func (s *sender) try(ctx context.Context, item outbox.Item) error {
	reading, cancel := context.WithTimeout(ctx, ledgerPatience)
	defer cancel()
	out, err := s.prepare(reading, item)
	if err != nil {
		return err
	}
	if out == nil {
		_, err := s.commit(ctx, s.box.Remove(item))
		return err
	}
	patience := claimTime + out.extraTime
	claimed := outbox.Item{About: item.About, Tries: item.Tries + 1, Due: s.Now().Add(patience)}
	sending, cancel := context.WithTimeout(ctx, patience-claimTime/6)
	defer cancel()
	if won, err := s.commit(ctx, s.box.Replace(item, claimed)); !won {
		return err
	}
	failure, outcome := s.send(sending, out), s.box.Remove(claimed)
	switch {
	case failure == nil:
		s.tries.WithLabelValues("sent").Inc()
	case s.Now().Sub(out.since) > giveUpAfter:
		s.tries.WithLabelValues("given_up").Inc()
		s.Log.Error("a delivery is given up", "what", out.what, "id", out.id, "error", failure)
	default:
		s.tries.WithLabelValues("failed").Inc()
		s.Troubles.Raise(s.trouble, fmt.Sprintf("%s waits: %v", out.what, failure))
		next := claimed
		next.Due = s.Now().Add(min(firstRetry<<min(item.Tries, 16), longestRetry))
		outcome = s.box.Replace(claimed, next)
	}
	_, err = s.commit(ctx, outcome)
	return err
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
