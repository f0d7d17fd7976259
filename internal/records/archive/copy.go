package archive

import (
	"context"
	"fmt"
	"slices"
	"time"

	"stayline/internal/cluster"
)

const (
	copyPage     = 4096
	copyPatience = 10 * time.Second
)

// copied is one page of another member's archive. With it and the pages before, the asker has Held.
type copied struct {
	Rows []row   `cbor:"1,keyasint"`
	Held holding `cbor:"2,keyasint"`
}

func (a *Archive) copyAfter(ctx context.Context, from place) (page copied, err error) {
	db := a.db.Load()
	if page.Held, err = db.holding(); err != nil {
		return page, err
	}
	rows, more, err := db.after(ctx, from, page.Held.Serial, copyPage)
	if page.Rows = rows; more {
		page.Held.Serial = rows[len(rows)-1].Place.Serial - 1
	}
	return page, err
}

// fullest returns the member that holds most of a history, and what it holds. It has no name if none answers.
func (a *Archive) fullest(ctx context.Context, fork string) (source cluster.Member, most holding, err error) {
	root, err := readOverview(ctx, a.client)
	if err != nil {
		return source, most, err
	}
	for member, offered := range askHolding.Each(ctx, a.client.Probe(), a.alive(root.members), peerPatience, inquiry{}) {
		if offered.Fork == fork && (source.Name == "" || offered.Serial > most.Serial) {
			source, most = member, holding{fork, offered.Serial}
		}
	}
	return source, most, nil
}

// catchUp copies from the member that holds most.
func (a *Archive) catchUp(ctx context.Context, db *database, now local) error {
	own := *db.held.Load()
	source, most, err := a.fullest(ctx, own.Fork)
	switch {
	case err != nil:
		return err
	case most.Serial > own.Serial:
		a.standing.lacks(fmt.Sprintf("it is copying them from %s", source.Name))
		return a.copyFrom(ctx, db, source, most)
	case a.consent.given():
		return a.goOnWithout(ctx, now, own.Serial)
	}
	return fmt.Errorf("no member that answers holds those of serials %d to %d; %s", own.Serial+1, now.Trimmed, startOrGiveUp)
}

func (a *Archive) copyFrom(ctx context.Context, db *database, source cluster.Member, offered holding) error {
	var rows []row
	for from, bytes := endOf(db.held.Load().Serial), 0; ; {
		asking, cancel := context.WithTimeout(ctx, copyPatience)
		page, err := askCopy.Call(asking, a.client.Probe(), source.Endpoint, from)
		cancel()
		if err != nil {
			return err
		}
		last := page.Held.Serial >= offered.Serial
		if page.Held.Fork != offered.Fork || page.Held.Serial < db.held.Load().Serial || !last && len(page.Rows) == 0 {
			return fmt.Errorf("%s no longer holds the records that it offered", source.Name)
		}
		for _, r := range page.Rows {
			rows, bytes, from = append(rows, r), bytes+len(r.Body), r.Place
		}
		space, err := db.room(ctx)
		if err != nil {
			return err
		}
		if last || bytes > mostAdded-mostRead || space.fits(rows) < len(rows) {
			if err := db.append(ctx, rows, page.Held); err != nil || last {
				return err
			}
			rows, bytes = nil, 0
		}
	}
}

// alive leaves out the members that are known to be down, so that nothing waits for them.
func (a *Archive) alive(members []cluster.Member) []cluster.Member {
	members = slices.Clone(members)
	for _, status := range a.client.Status() {
		if !status.Alive && status.Member != a.client.Self() {
			members = slices.DeleteFunc(members, func(m cluster.Member) bool { return m == status.Member })
		}
	}
	return members
}
