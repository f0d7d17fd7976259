package provision

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"stayline/internal/base/codec"
	"stayline/internal/store"
)

// A change starts again whenever another comes first, so a slow one would always lose to quick ones. One that has lost once takes
// precedence: it keeps a key fresh, and no change begins while that is so. Only progress depends on the key, and never what is stored.
const (
	precedenceKey     = "provision/precedence"
	precedenceRenewal = 500 * time.Millisecond
	// precedenceLife is how long a key that nobody renews is heeded.
	precedenceLife = 3 * time.Second
	precedencePoll = 20 * time.Millisecond
)

var readPrecedence = []store.Query{{Key: precedenceKey}}

// giveWay returns once no change has precedence.
func (p *Provisioning) giveWay(ctx context.Context) error {
	var seen store.Revision
	var since time.Time
	for {
		result, err := p.config.Store.Do(ctx, store.Txn{Reads: readPrecedence})
		if err != nil || len(result.Pages[0].Entries) == 0 {
			return err
		}
		if rev := result.Pages[0].Entries[0].Rev; rev != seen {
			seen, since = rev, time.Now()
		} else if time.Since(since) > precedenceLife {
			p.endPrecedence(ctx, rev)
		}
		select {
		case <-time.After(precedencePoll):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// takePrecedence waits for its turn, and keeps that until release is called.
func (p *Provisioning) takePrecedence(ctx context.Context) (release func(), err error) {
	holder := codec.Encode(rand.Uint64())
	var held store.Revision
	for held == 0 {
		if err := p.giveWay(ctx); err != nil {
			return nil, err
		}
		if held, err = p.holdPrecedence(ctx, holder, 0); err != nil {
			return nil, err
		}
	}
	stop, stopped := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(stopped)
		for {
			select {
			case <-stop:
				p.endPrecedence(ctx, held)
				return
			case <-time.After(precedenceRenewal):
			}
			if renewed, err := p.holdPrecedence(ctx, holder, held); err == nil {
				held = renewed
			}
		}
	}()
	return func() { close(stop); <-stopped }, nil
}

// holdPrecedence writes the key if it is as given, and returns its revision; or 0 if it is another holder's.
func (p *Provisioning) holdPrecedence(ctx context.Context, holder []byte, was store.Revision) (store.Revision, error) {
	result, err := p.config.Store.Do(ctx, store.Txn{
		If: []store.Cond{{Key: precedenceKey, Rev: was}}, Then: []store.Op{{Key: precedenceKey, Value: holder}}, Reads: readPrecedence,
	})
	if err != nil {
		return 0, err
	}
	if entries := result.Pages[0].Entries; len(entries) > 0 && slices.Equal(entries[0].Value, holder) {
		return entries[0].Rev, nil
	}
	return 0, nil
}

// endPrecedence may fail, since the next change then ends it.
func (p *Provisioning) endPrecedence(ctx context.Context, held store.Revision) {
	_, _ = p.config.Store.Do(ctx, store.Txn{If: []store.Cond{{Key: precedenceKey, Rev: held}}, Then: []store.Op{{Key: precedenceKey, Delete: true}}})
}
