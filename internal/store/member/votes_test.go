package member_test

import (
	"path/filepath"
	"testing"

	"stayline/internal/base/nettest"
	"stayline/internal/store/election"
	"stayline/internal/store/member"
	"stayline/internal/store/storetest"
)

func TestAVoteThatACrashKeptFromTheLogStillBinds(t *testing.T) {
	const term = 40
	s := newSite(t, 1)
	s.Stop(1)
	files, err := filepath.Glob(filepath.Join(s.DataDir(1), "store", "*", "vote"))
	if len(files) != 2 {
		t.Fatalf("the logs' vote files are %v: %v", files, err)
	}
	for _, path := range files {
		file, err := election.OpenVoteFile(filepath.Dir(path))
		nettest.Must(t, err)
		nettest.Must(t, file.Save(term, 99))
	}
	s.Up(1)
	s.write()
	storetest.Eventually(t, "both logs are past that term", func() bool {
		terms := member.Terms(t.Context(), s.client, s.Member(1))
		return min(terms[0], terms[1]) > term
	})
}
