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
// So a member also notes each log's seats in a folder that is not on that disk. The notes only ever hold a start back,
// or put a force after an earlier one.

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
	era   era // The latest that the member has voted in. It is in a file of its own, once the log has been forced.
}

func (n *seatNote) eraPath() string { return n.path + "-era" }

func (b SeatBook) open(self cluster.Member, log string) (*seatNote, error) {
	if b.Dir == "" {
		return &seatNote{}, nil
	}
	note := &seatNote{path: filepath.Join(b.Dir, fmt.Sprintf("%s-%s.%s", b.Cluster, self.Name, log))}
	return note, errors.Join(readNote(note.path, &note.seats), readNote(note.eraPath(), &note.era))
}

func readNote[T any](path string, into *T) error {
	saved, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err == nil {
		*into, err = codec.Decode[T](saved)
	}
	return err
}

func writeNote(path string, value any) error {
	if err := durable.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	return durable.WriteFile(path, codec.Encode(value), 0o600)
}

// keep tries once for each change.
func (n *seatNote) keep(own report) (err error) {
	if n.path != "" && own.history().Name > n.era {
		n.era = own.history().Name
		err = writeNote(n.eraPath(), n.era)
	}
	if n.path != "" && !slices.Equal(own.Seats, n.seats) {
		n.seats = own.Seats
		err = errors.Join(err, writeNote(n.path, n.seats))
	}
	return err
}

// outdates says why a disk must not start as the only voter.
func (n *seatNote) outdates(own report) string {
	for _, s := range n.seats {
		if own.sole() && s.Member.Endpoint != own.Member.Endpoint && (!own.knows(s.ID) || !s.Learner && !slices.Contains(own.Removed, s.ID)) {
			return fmt.Sprintf("its disk is old: it is from when this member was the only one, and %s has joined since; "+
				"waiting for a majority to rejoin (if the others are lost for good, see `stayline members force`)", s.Member.Endpoint)
		}
	}
	return ""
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
