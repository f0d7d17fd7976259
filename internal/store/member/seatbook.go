package member

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"stayline/internal/base/codec"
	"stayline/internal/base/durable"
	"stayline/internal/cluster"
)

// A sole voter needs nobody to vouch for its disk, and an old or empty disk cannot show that others have joined since.
// So a member also notes each log's seats in a folder that is not on that disk. The notes only ever hold a start back.

// SeatBook says where a member notes the seats. With no Dir it notes none.
type SeatBook struct {
	Dir     string
	Cluster string // Notes of another cluster do not count.
}

func foundOnceOrder(dir string) order { return order(filepath.Join(dir, "found-once")) }

// FoundOnlyOnce keeps the member that notes its seats in a folder from founding again, even with every founder.
func FoundOnlyOnce(dir string) error {
	if err := durable.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	return foundOnceOrder(dir).give()
}

// seatNote is one log's file in a SeatBook. Only its supervisor uses it.
type seatNote struct {
	path  string
	seats []seat
}

func (b SeatBook) open(self cluster.Member, log string) (*seatNote, error) {
	if b.Dir == "" {
		return &seatNote{}, nil
	}
	note := &seatNote{path: filepath.Join(b.Dir, fmt.Sprintf("%s-%s.%s", b.Cluster, self.Name, log))}
	saved, err := os.ReadFile(note.path)
	if errors.Is(err, fs.ErrNotExist) {
		return note, nil
	}
	if err == nil {
		note.seats, err = codec.Decode[[]seat](saved)
	}
	return note, err
}

// keep tries once for each change.
func (n *seatNote) keep(seats []seat) error {
	if n.path == "" || slices.Equal(seats, n.seats) {
		return nil
	}
	n.seats = seats
	if err := durable.MkdirAll(filepath.Dir(n.path), 0o700); err != nil {
		return err
	}
	return durable.WriteFile(n.path, codec.Encode(seats), 0o600)
}

// outdates says why a disk must not start as the only voter.
func (n *seatNote) outdates(own report) error {
	for _, s := range n.seats {
		if own.sole() && s.Member.Endpoint != own.Member.Endpoint && (!own.knows(s.ID) || !s.Learner && !slices.Contains(own.Removed, s.ID)) {
			return fmt.Errorf("its disk is old: it is from when this member was the only one, and %s has joined since; "+
				"waiting for a majority to rejoin (if the others are lost for good, see `stayline members force`)", s.Member.Endpoint)
		}
	}
	return nil
}

// barsFounding says why empty disks on all founders do not mean a new cluster.
func (n *seatNote) barsFounding(founders []cluster.Member) error {
	grown := slices.ContainsFunc(voters(n.seats), func(s seat) bool {
		return !slices.ContainsFunc(founders, func(founder cluster.Member) bool { return founder.Endpoint == s.Member.Endpoint })
	})
	if grown || len(n.seats) > 0 && foundOnceOrder(filepath.Dir(n.path)).given() {
		return fmt.Errorf("the disk is empty, and this member's cluster has been founded already, as %s shows: waiting for a majority to join", n.path)
	}
	return nil
}
