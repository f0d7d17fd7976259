package election

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"

	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sys/unix"

	"stayline/internal/base/durable"
	"stayline/internal/base/rawconn"
)

// vote is a member's choice in one term.
type vote struct{ term, candidate uint64 }

const voteSize = 8 + 8 + crc32.Size

func (v vote) encode() []byte {
	data := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, v.term), v.candidate)
	return binary.BigEndian.AppendUint32(data, crc32.ChecksumIEEE(data))
}

// VoteFile holds a member's last vote beside its log, so that a vote need not wait for a sync of the log that is
// under way. It lies within one sector, which a disk writes whole or not at all:
//
//	| term (8) | candidate (8) | CRC-32 of these (4) |
type VoteFile struct {
	// file stays open, since a member that cannot vote for want of a descriptor must stop, and may be the majority's last.
	file  *os.File
	found vote
}

// OpenVoteFile reads the file in a log's folder, and makes it if need be. One that is damaged holds no vote. The disk is
// then an old one, which the proof at a member's start allows for.
func OpenVoteFile(dir string) (*VoteFile, error) {
	f, path := &VoteFile{}, filepath.Join(dir, "vote")
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		err = durable.WriteFile(path, vote{}.encode(), 0o600)
	}
	if err != nil {
		return nil, err
	}
	if len(data) == voteSize {
		if v := (vote{binary.BigEndian.Uint64(data), binary.BigEndian.Uint64(data[8:])}); string(v.encode()) == string(data) {
			f.found = v
		}
	}
	f.file, err = os.OpenFile(path, os.O_WRONLY, 0)
	return f, err
}

// Close makes any later Save fail.
func (f *VoteFile) Close() error { return f.file.Close() }

// Missing returns the log's state with the vote that the file held, or nil if the log has that already.
// The caller must save it before Raft starts.
func (f *VoteFile) Missing(logged *raftpb.HardState) *raftpb.HardState {
	v := f.found
	if v.term < logged.GetTerm() || v.term == logged.GetTerm() && (logged.GetVote() != 0 || v.candidate == 0) {
		return nil
	}
	return &raftpb.HardState{Term: &v.term, Vote: &v.candidate, Commit: new(logged.GetCommit())}
}

// Save returns once the vote is on the disk.
func (f *VoteFile) Save(term, candidate uint64) error {
	raw, err := f.file.SyscallConn()
	if err != nil {
		return err
	}
	_, err = f.file.WriteAt(vote{term, candidate}.encode(), 0)
	return errors.Join(err, rawconn.Control(raw, unix.Fdatasync))
}
