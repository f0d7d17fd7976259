package archive

import (
	"context"
	"fmt"
	"slices"

	"stayline/internal/base/ident"
	"stayline/internal/cluster"
	"stayline/internal/ledger"
)

// inquiry asks a member what it holds.
type inquiry struct {
	// Removal, if set, names a removal that relies on the answer. The member gives one only after it has read its whole file.
	Removal string `cbor:"1,keyasint,omitempty"`
}

// offer is the answer: a holding, and whether the member also has records that are in no other archive.
type offer struct {
	Fork    string       `cbor:"1,keyasint"`
	Serial  ident.Serial `cbor:"2,keyasint"`
	Orphans bool         `cbor:"3,keyasint,omitempty"`
}

func (a *Archive) offer(ctx context.Context, asked inquiry) (offer, error) {
	db := a.db.Load()
	held, err := db.holding()
	if err != nil {
		return offer{}, err
	}
	if asked.Removal != "" && !a.checks.passedFor(asked.Removal, db) {
		return offer{}, errChecking
	}
	orphans, err := db.hasOrphans(ctx)
	return offer{held.Fork, held.Serial, orphans}, err
}

// HeldBy implements member.Archive.
func (a *Archive) HeldBy(ctx context.Context, members []cluster.Member) error {
	status, err := ledger.Get(ctx, a.config.Ledger, &ledger.GetStatus{})
	if err != nil {
		return err
	}
	root, err := readOverview(ctx, a.client)
	if err != nil {
		return err
	}
	leaving := slices.DeleteFunc(a.alive(root.members), func(m cluster.Member) bool { return slices.Contains(members, m) })
	for member, offered := range askHolding.Each(ctx, a.client.Probe(), leaving, peerPatience, inquiry{}) {
		if offered.Orphans || offered.Fork != status.Fork() {
			return fmt.Errorf("%s is still merging back call records that only it may hold", member.Name)
		}
	}
	needed := max(status.Trimmed, root.releasedIn(status.Fork()))
	if a.heldByMajority(ctx, status.Fork(), members, members, inquiry{Removal: fmt.Sprint(root.members, members)}) < needed {
		return fmt.Errorf("waiting for a majority of the remaining members to hold the call records up to serial %d, and to check their archives", needed)
	}
	return nil
}
