package marks

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"stayline/internal/base/clock"
	"stayline/internal/store"
)

const (
	// fetchTime bounds the wait for keepers that do not answer and are not fenced.
	fetchTime  = 3 * time.Second
	fetchRetry = 20 * time.Millisecond
	// holderWait is how long live backups have to answer before the last holder is asked too.
	holderWait = 200 * time.Millisecond
)

// ErrNoBackup says that the last holder left no marks that are safe to use.
var ErrNoBackup = errors.New("the address had no backup, or those were lost too")

// offer is a keeper's answer to an heir: the first batch of its sealed replica, or an error.
type offer struct {
	keeper keeper
	from   channel
	first  batch
	// waits says that the keeper sends no more until it is asked.
	waits bool
	err   error
}

// lookUp finds the replicas that the last holder left. That holder can send nothing any more, and has written
// nothing since the revision that took the address from it.
func (t *Tenure) lookUp(ctx context.Context) {
	defer close(t.lookedUp)
	t.recording.Lock()
	defer t.recording.Unlock()
	// Holders in between have sent nothing new, or the entry would be theirs.
	taken := max(t.service.view().Rev, t.address.Rev, t.address.FenceRev)
	if left, _ := t.check(ctx, store.Txn{AtLeast: taken}); left.Epoch < t.address.Epoch {
		t.inherited = left
	}
}

// Inherit calls each with the last holder's marks, highest rank first. A mark may come twice.
func (t *Tenure) Inherit(ctx context.Context, each func(Mark)) error {
	<-t.lookedUp
	left := t.inherited
	for began := time.Now(); ; {
		err := t.fetch(ctx, &left, each)
		if err == nil {
			return nil
		}
		if !slices.ContainsFunc(left.Keepers, t.lives) || time.Since(began) > fetchTime+allowance(t.service.farthest()) || !clock.Pause(ctx, fetchRetry) {
			return errors.Join(ErrNoBackup, err)
		}
	}
}

func (t *Tenure) lives(k keeper) bool { return t.service.view().Live(k.Incarnation) }

// fetch takes a replica that has every confirmed mark. A backup that offers an older one, or none, is first struck from
// the roster. The holder's own is never older than another.
func (t *Tenure) fetch(ctx context.Context, left *roster, each func(Mark)) error {
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	offers, err := t.collect(ctx, *left)
	best, found := safest(t.service.view(), *left, offers)
	if !found {
		return cmp.Or(err, errNoReplica)
	}
	known := slices.DeleteFunc(slices.Clone(left.Keepers), func(k keeper) bool {
		return k.Incarnation != left.Holder && !slices.ContainsFunc(offers, func(o offer) bool { return o.keeper == k && o.first.Number >= best.first.Number })
	})
	if len(known) < len(left.Keepers) {
		if !t.record(ctx, left.with(known)) {
			return errSuperseded
		}
		*left = left.with(known)
	}
	return best.accept(each)
}

// collect asks every keeper, fenced or not. Once an offer will do, it waits only for live backups, and only with patience.
func (t *Tenure) collect(ctx context.Context, left roster) (offers []offer, err error) {
	silent := slices.Clone(left.Keepers)
	answers := make(chan offer, len(silent))
	awaitedBackup := func(k keeper) bool { return k.Incarnation != left.Holder && t.lives(k) }
	live, distance := slices.DeleteFunc(slices.Clone(silent), func(k keeper) bool { return !awaitedBackup(k) }), allowance(t.service.farthest())
	for _, k := range silent {
		t.service.workers.Go(func() {
			if k.Incarnation == left.Holder && len(live) > 0 {
				clock.Pause(ctx, holderWait+distance)
			}
			answers <- t.ask(ctx, k, hello{Replica: left.at(k), Heir: true, Compares: !slices.Equal(live, []keeper{k})})
		})
	}
	enough := false
	awaited := func(k keeper) bool { return !enough || awaitedBackup(k) }
	var impatient <-chan time.Time
	for view := t.service.latest.Load(); slices.ContainsFunc(silent, awaited); view = t.service.latest.Load() {
		select {
		case answer := <-answers:
			silent = slices.DeleteFunc(silent, func(k keeper) bool { return k == answer.keeper })
			if err = errors.Join(err, answer.err); answer.err == nil {
				offers = append(offers, answer)
				if _, enough = safest(view.View, left, offers); enough && impatient == nil {
					impatient = time.After(t.service.cfg.Patience + distance)
				}
			}
		case <-view.outdated:
		case <-impatient:
			return offers, err
		}
	}
	return offers, err
}

// accept passes on the whole replica.
func (o offer) accept(each func(Mark)) (err error) {
	if o.waits && o.first.Number != 0 {
		err = o.from.Encode(o.first.Number)
	}
	for next := o.first; err == nil && !next.Final; next, err = o.from.nextBatch() {
		for _, mark := range next.Marks {
			each(mark)
		}
	}
	return err
}
