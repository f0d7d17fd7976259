package marks

import (
	"context"
	"errors"
	"time"

	"stayline/internal/base/clock"
	"stayline/internal/base/ident"
	"stayline/internal/cluster"
)

const (
	// fetchTime bounds the wait for a backup that does not answer and is not fenced.
	fetchTime  = 3 * time.Second
	fetchRetry = 20 * time.Millisecond
)

// ErrNoBackup says that the last holder left no marks that are safe to use.
var ErrNoBackup = errors.New("the address had no backup, or that was lost too")

// lookUp finds the replica that the last holder left. That holder can send nothing any more.
func (t *Tenure) lookUp(ctx context.Context) {
	defer close(t.lookedUp)
	// Holders in between have sent nothing, or the entry would be theirs.
	if id, _ := read[replicaID](ctx, t.service.cfg.Store, storeKey(t.address.IP)); id.Epoch < t.address.Epoch {
		t.inherited = id
	}
}

// Inherit calls each with the last holder's marks, highest rank first. A mark may come twice.
func (t *Tenure) Inherit(ctx context.Context, each func(Mark)) error {
	<-t.lookedUp
	ctx, cancel := context.WithTimeoutCause(ctx, fetchTime, ErrNoBackup)
	defer cancel()
	var err error
	for keeper, found := t.keeper(); found; keeper, found = t.keeper() {
		if err = t.fetch(ctx, keeper, each); err == nil {
			return nil
		}
		if !clock.Pause(ctx, fetchRetry) {
			break
		}
	}
	return errors.Join(ErrNoBackup, err)
}

// keeper returns the live server to ask for the inherited marks. The heir of a planned move may be the backup too,
// and if it then dies, only the server that gave the address away has them.
func (t *Tenure) keeper() (cluster.Server, bool) {
	view := t.service.view()
	for _, inc := range [...]ident.Incarnation{t.inherited.Backup, t.inherited.Holder} {
		if view.Live(inc) {
			return view.Servers[inc], true
		}
	}
	return cluster.Server{}, false
}

func (t *Tenure) fetch(ctx context.Context, keeper cluster.Server, each func(Mark)) error {
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	t.service.workers.Go(func() { // A backup that died with the holder is fenced a moment later.
		for clock.Pause(ctx, fetchRetry) && t.service.view().Live(keeper.Incarnation) {
			continue
		}
		hangUp()
	})
	c, err := t.service.dial(ctx, keeper, hello{Replica: t.inherited, Heir: true})
	for err == nil {
		var next batch
		if err = c.Decode(&next); err != nil || next.Final {
			break
		}
		for _, mark := range next.Marks {
			each(mark)
		}
	}
	return err
}
