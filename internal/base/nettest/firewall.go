package nettest

import (
	"os/exec"
	"testing"
)

// Scripts for NFT. Between the first two, connection tracking misses all that is sent, as if it went to another server.
const (
	StopTracking     = "table ip away { chain out { type filter hook output priority raw; notrack; }; chain in { type filter hook prerouting priority raw; notrack; }; }"
	ResumeTracking   = "delete table ip away"
	StatefulFirewall = "table ip host { chain in { type filter hook input priority 0; ct state invalid drop; ct state new tcp flags != syn drop; }; }"
)

// NFT runs scripts of nftables, in a test that has called Isolate.
func NFT(t *testing.T, scripts ...string) {
	t.Helper()
	if _, err := exec.LookPath("nft"); err != nil {
		Lacks(t, "%v", err)
	}
	for _, script := range scripts {
		if output, err := exec.CommandContext(t.Context(), "nft", script).CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, output)
		}
	}
}
