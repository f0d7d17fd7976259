package member_test

import (
	"fmt"
	"os/exec"
	"testing"
	"time"

	"stayline/internal/base/nettest"
	"stayline/internal/store/storetest"
)

// TCP tries again 6 to 8 s into a partition, and then after as long again.
func TestAMemberVotesSoonAfterAPartition(t *testing.T) {
	if !isolated(t) {
		return
	}
	s := &site{Cluster: storetest.New(t, 3), t: t}
	s.Up(1, 2, 3)
	s.client = s.Client(t)
	time.Sleep(time.Second) // Until the members have their streams.
	away := s.Leader(t, s.client)
	nft(t, fmt.Sprintf(`add table ip cut; add chain ip cut in { type filter hook input priority 0; }
		add rule ip cut in ip saddr %[1]s ip daddr != %[1]s drop
		add rule ip cut in ip daddr %[1]s ip saddr != %[1]s drop`, s.Member(away).Endpoint.Addr()))
	healed := time.Now().Add(9 * time.Second)
	s.write()
	s.expectWaiting("no leader", away)
	time.Sleep(time.Until(healed))
	nft(t, "delete table ip cut")
	healed = time.Now()
	s.AwaitVoting(away)
	if took := time.Since(healed); took > 3*time.Second {
		t.Errorf("it voted after %v", took)
	}
}

func nft(t *testing.T, script string) {
	t.Helper()
	if _, err := exec.LookPath("nft"); err != nil {
		nettest.Lacks(t, "%v", err)
	}
	if output, err := exec.Command("nft", script).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
}
