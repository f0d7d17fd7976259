package member

import (
	"cmp"
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"

	ledgerdisk "stayline/internal/store/replica/disk"
)

// position is the end of a Raft log.
type position struct {
	Term  uint64 `cbor:"1,keyasint"`
	Index uint64 `cbor:"2,keyasint"`
}

// compare orders logs as an election does (Raft §5.4.1).
func (p position) compare(q position) int {
	return cmp.Or(cmp.Compare(p.Term, q.Term), cmp.Compare(p.Index, q.Index))
}

// foundingTerm is the term of the entries that founders write for themselves, before any election.
const foundingTerm = ledgerdisk.FoundingTerm

// disk is what a stopped member's files say. With no ID it is empty, or useless for the given Problem.
type disk struct {
	Path    string
	ID      raftID
	Last    position
	Seats   []seat
	Problem error

	start *walpb.Snapshot   // Where the root's log begins.
	state *raftpb.HardState // The last term, and the vote in it.
}

// hasSpent reports whether the disk can vote in no term up to this one.
func (d *disk) hasSpent(term uint64) bool {
	return d.state.GetTerm() > term || d.state.GetTerm() == term && d.state.GetVote() != 0
}

// diskDirs is the pattern of one log's folders. Each disk has a folder of its own, so that a server that failed
// cannot touch its successor's files.
type diskDirs string

func (d diskDirs) all(dir string) []string {
	var dirs []string
	entries, _ := os.ReadDir(dir) // An unreadable folder fails at the first write.
	for _, entry := range entries {
		if matches, _ := filepath.Match(string(d), entry.Name()); matches {
			dirs = append(dirs, filepath.Join(dir, entry.Name()))
		}
	}
	return dirs
}

// only returns the log's folder, or "" if there is none.
func (d diskDirs) only(dir string) (string, error) {
	dirs := d.all(dir)
	if len(dirs) > 1 {
		return "", fmt.Errorf("%w: %s holds %d copies of the store", errBroken, dir, len(dirs))
	}
	return cmp.Or(dirs...), nil
}

// fresh deletes the log's data, and names a folder for the next.
func (d diskDirs) fresh(dir string) (string, error) {
	for _, old := range d.all(dir) {
		if err := os.RemoveAll(old); err != nil {
			return "", err
		}
	}
	return filepath.Join(dir, strings.Replace(string(d), "*", strings.ToLower(rand.Text()[:8]), 1)), nil
}
