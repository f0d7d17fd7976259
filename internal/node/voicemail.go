package node

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"net/http"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"stayline/internal/base/clock"
	"stayline/internal/base/ident"
	"stayline/internal/base/trouble"
	"stayline/internal/cluster"
	"stayline/internal/ledger"
	"stayline/internal/provision/directory"
	"stayline/internal/records/archive"
	"stayline/internal/sip/lamps"
	"stayline/internal/sounds/bucket"
	"stayline/internal/sounds/client"
	"stayline/internal/sounds/keeper"
	"stayline/internal/store/etcd"
	"stayline/internal/voicemail"
	"stayline/internal/voicemail/delivery"
	"stayline/internal/voicemail/email"
	"stayline/internal/voicemail/late"
)

// relightEvery is how often one server asks which mailboxes have changed.
const relightEvery = 250 * time.Millisecond

// othersReturnWithin is how long a member that starts alone allows for members of which its disk may know nothing.
const othersReturnWithin = time.Hour

func (n *node) dialSounds(ctx context.Context) *client.Client {
	return client.New(ctx, client.Config{
		Self: n.store.Self(), Probe: n.store.Probe(), Level: n.store.Level, Members: func() []cluster.Member { return n.view.Load().Members.List },
		Awaited: func(ctx context.Context, call ident.CallID) bool { return late.Awaited(ctx, n.mailboxes(), call) },
		Alive: func(member cluster.Member) bool {
			return slices.ContainsFunc(n.store.Status(), func(s etcd.MemberStatus) bool { return s.Member == member && s.Alive })
		},
	})
}

func (n *node) mailboxes() voicemail.Mailboxes {
	return voicemail.Mailboxes{Notebook: ledger.Notebook{Log: n.ledger}, Files: n.sounds}
}

func (n *node) merger() late.Merger {
	return late.Merger{Mailboxes: n.mailboxes(), Level: n.store.Level, Now: clock.Now}
}

func (n *node) leads() bool { return n.leader(context.Background()) == n.cfg.Name }

// startKeeper starts the member's part in storing sound, and prepares its part in voicemail.
func (n *node) startKeeper(ctx context.Context, own ledger.Copy) (*keeper.Keeper, error) {
	s3, s3Err := bucket.Open(n.cfg.Sounds.S3)
	sender, mailErr := email.Open(n.cfg.Mail)
	if err := errors.Join(s3Err, mailErr); err != nil {
		return nil, err
	}
	started := time.Now()
	n.delivery = &delivery.Config{
		Mailboxes: n.mailboxes(), Copy: own, Recordings: n.sounds, Now: clock.Now, Leads: n.leads, Troubles: &trouble.Node, Log: n.log,
		MayBeOld: func() bool {
			return s3 != nil && len(n.view.Load().Members.List) <= 1 && time.Since(started) < othersReturnWithin
		},
		Directory: func() directory.Directory { return n.provisioning.Current() },
		Latest:    func(ctx context.Context) (directory.Directory, error) { return n.provisioning.Latest(ctx) },
	}
	if sender != nil {
		n.delivery.Send = sender.Send
	}
	return keeper.Start(ctx, keeper.Config{
		Self: n.store.Self(), Dir: n.cfg.SoundsDir(), KeepFree: int64(n.cfg.Sounds.KeepFreeMB) << 20, Bucket: s3,
		Client: n.sounds, Ledger: n.ledger, Copy: own, Leads: n.leads, Wanted: n.storesSound(), Troubles: &trouble.Node, Log: n.log,
		MembersVersion: func() uint64 { return n.view.Load().Members.Version }, Unsaved: n.unsaved.Has,
	}), nil
}

// storesSound returns a function for one goroutine, which reads each version of the provisioning once, and not often.
func (n *node) storesSound() func() bool {
	var read *directory.Snapshot
	var stores bool
	seldom := rate.Sometimes{Interval: 10 * time.Second}
	return func() bool {
		if now := n.provisioning.Current(); now != read {
			seldom.Do(func() { read, stores = now, now.StoresSound() })
		}
		return stores
	}
}

// deliver runs the member's part in voicemail. Messages expire by the date, so it waits for the cluster's.
func (n *node) deliver(ctx context.Context) error {
	for n.delivery != nil && clock.Pause(ctx, relightEvery) {
		if n.time.Agreed() {
			delivery.Run(ctx, *n.delivery)
		}
	}
	return nil
}

// holdings implements member.Archive for all that a member keeps beside its logs.
type holdings struct {
	*archive.Archive
	sounds *keeper.Keeper
}

func (h holdings) Serve(mux *http.ServeMux) {
	h.Archive.Serve(mux)
	h.sounds.Serve(mux)
}

func (h holdings) HeldBy(ctx context.Context, members []cluster.Member) error {
	return errors.Join(h.Archive.HeldBy(ctx, members), h.sounds.HeldBy(ctx, members))
}

func (h holdings) Lacks() string { return cmp.Or(h.Archive.Lacks(), h.sounds.Lacks()) }

// relight has the lamps of changed mailboxes told, while this is the oldest server.
func (n *node) relight(ctx context.Context) error {
	for clock.Pause(ctx, relightEvery) {
		in, view := n.running.Load(), n.view.Load()
		if in == nil || !view.Live(in.self.Incarnation) ||
			slices.ContainsFunc(slices.Collect(maps.Keys(view.Servers)), func(other ident.Incarnation) bool { return other < in.self.Incarnation && view.Live(other) }) {
			continue
		}
		changed, err := ledger.Notebook{Log: n.ledger}.Find(in.ctx, lamps.Changed)
		if err != nil || len(changed.Notes) == 0 {
			continue
		}
		done := make(chan struct{})
		in.lampLoop.Post(func() { in.lamps.Relight(changed, func() { close(done) }) })
		select {
		case <-done:
		case <-in.ctx.Done():
		}
	}
	return nil
}
