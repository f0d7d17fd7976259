package member_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"stayline/internal/base/nettest"
	"stayline/internal/store/storetest"
)

// crowded starts a cluster whose node 1 has less room than its store takes.
func crowded(t *testing.T, room uint64, nodes ...int) (_ *site, free func()) {
	s := limitedDisk(t, "900m", nodes...)
	for i := range 160 {
		storetest.Do(t, s.client, storetest.Put(fmt.Sprint("large/", i), string(make([]byte, 1<<20))))
	}
	s.write()
	storetest.Eventually(t, "the database has it all", func() bool {
		info, err := os.Stat(filepath.Join(s.raftDir(1), "member", "snap", "db"))
		return err == nil && info.Size() > 160<<20
	})
	s.Stop(1)
	s.Up(1)
	return s, s.fill(room)
}

func TestAFailedWriteNeedsNoRoomToResume(t *testing.T) {
	if !isolated(t) {
		return
	}
	s, _ := crowded(t, 125<<20, 1, 2) // Too little for a new member, and enough to go on.
	s.failWrite()
	s.AwaitVoting(1, 2)
	s.write()
	s.expectAll()
}

func TestFilesAsideMakeRoomOnlyIfTheyAreSpare(t *testing.T) {
	if !isolated(t) {
		return
	}
	const room = 170 << 20
	s, free := crowded(t, room, 1, 2, 3)
	garble := func(patterns ...string) {
		s.Stop(1)
		for _, pattern := range patterns {
			files, _ := filepath.Glob(filepath.Join(s.raftDir(1), "member", pattern))
			for _, name := range files {
				file, err := os.OpenFile(name, os.O_WRONLY, 0)
				nettest.Must(t, err)
				_, err = file.WriteString(strings.Repeat("\xff", 1<<14))
				nettest.Must(t, err)
				nettest.Must(t, file.Close())
			}
		}
	}
	garble("wal/*.wal")
	s.Up(1)

	garble("wal/*.wal", "snap/db") // Nothing says whose these files were.
	free()
	free = s.fill(room)
	s.Launch(1)
	s.expectWaiting("aside holds", 1)
	free()
	s.AwaitVoting(1)
	s.Stop(2)
	s.expectAll()
}
