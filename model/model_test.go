// Package model checks the Promela models of the lease and of the takeover's audio with spin.
package model

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"stayline/internal/base/nettest"
)

// search explores every state of the model, or stops at the first in which a claim fails.
func search(t *testing.T, model string, defines ...string) string {
	t.Parallel()
	source, err := filepath.Abs(model)
	if err == nil {
		_, err = os.Stat(source) // So that go test keeps no result of an older model.
	}
	if err != nil {
		t.Fatal(err)
	}
	for _, program := range []string{"spin", "gcc"} {
		if _, err := exec.LookPath(program); err != nil {
			nettest.Lacks(t, "%v", err)
		}
	}
	dir := t.TempDir()
	var output []byte
	for _, words := range [][]string{
		append(append([]string{"spin"}, defines...), "-a", source),
		{"gcc", "-O2", "-w", "-DSAFETY", "-DNOREDUCE", "-o", "pan", "pan.c"},
		{"./pan", "-w23"},
	} {
		command := exec.CommandContext(t.Context(), words[0], words[1:]...)
		command.Dir = dir
		if output, err = command.CombinedOutput(); err != nil {
			t.Fatalf("%v: %v\n%s", words, err, output)
		}
	}
	return string(output)
}

func TestProtocolIsSafe(t *testing.T) { wantSafe(t, search(t, "lease.pml")) }

func TestNoStaleListBridgesACall(t *testing.T) { wantSafe(t, search(t, "reopen.pml")) }

func wantSafe(t *testing.T, output string) {
	if !strings.Contains(output, "errors: 0") || strings.Contains(output, "not completed") || strings.Contains(output, "depth too small") {
		t.Fatal(output)
	}
	t.Log(output)
}

func TestEveryRuleIsNeeded(t *testing.T) {
	// Member changes are left out where the counterexample needs none, which finds it sooner.
	for rule, changes := range map[string]string{
		"EXTENDING": "0", "ONE_LOCK": "0", "ONE_REPORT": "0", "ASSUMED_LEASE": "0", "CATCHING_UP": "0", "LONGEST": "0", "ASSUMED_LONGEST": "0",
		"VERSION": "2", "WAITING": "2", "OUTWAITING": "2",
	} {
		t.Run(rule, func(t *testing.T) {
			if output := search(t, "lease.pml", "-DWITHOUT_"+rule, "-DCHANGES="+changes); !strings.Contains(output, "assertion violated  !((takenOver&&(lease>0)))") {
				t.Fatal(output)
			}
		})
	}
}

func TestEveryRuleOfReopeningIsNeeded(t *testing.T) {
	for _, rule := range []string{"LEDGER_FENCE", "LAST_CHANGE", "OFFERED", "GIVING_WAY", "NOTING_REMOVALS"} {
		t.Run(rule, func(t *testing.T) {
			if output := search(t, "reopen.pml", "-DWITHOUT_"+rule); !strings.Contains(output, "assertion violated") {
				t.Fatal(output)
			}
		})
	}
}

func TestAnAddressHasOneHeir(t *testing.T) { wantSafe(t, search(t, "heirs.pml")) }

func TestEveryRuleOfSuccessionIsNeeded(t *testing.T) {
	for _, rule := range []string{"QUIET", "SKIPPING"} {
		t.Run(rule, func(t *testing.T) {
			if output := search(t, "heirs.pml", "-DWITHOUT_"+rule); !strings.Contains(output, "assertion violated") {
				t.Fatal(output)
			}
		})
	}
}

func TestALoanIsSafe(t *testing.T) { wantSafe(t, search(t, "loans.pml")) }

func TestEveryRuleOfLendingIsNeeded(t *testing.T) {
	for _, rule := range []string{"BARRING", "OUTWAITING", "ONE_LOAN", "NAMING", "LOANS_OVER", "ASSUMED_LOAN", "CONFIRMING", "KNOWING", "NO_LOAN"} {
		t.Run(rule, func(t *testing.T) {
			if output := search(t, "loans.pml", "-DWITHOUT_"+rule); !strings.Contains(output, "assertion violated") {
				t.Fatal(output)
			}
		})
	}
}

func TestNoLastHolderRelaysAfterAHoldIsConfirmed(t *testing.T) { wantSafe(t, search(t, "moves.pml")) }

func TestEveryRuleOfAMoveIsNeeded(t *testing.T) {
	for _, rule := range []string{"WAITING", "AFFIRMATION", "DIGEST", "FORGETTING"} {
		t.Run(rule, func(t *testing.T) {
			if output := search(t, "moves.pml", "-DWITHOUT_"+rule); !strings.Contains(output, "assertion violated") {
				t.Fatal(output)
			}
		})
	}
}

func TestNoMessageOfAnOldOwnerFollowsAClaim(t *testing.T) { wantSafe(t, search(t, "delivery.pml")) }

func TestEveryRuleOfDeliveryIsNeeded(t *testing.T) {
	for _, rule := range []string{"LISTING", "SAVING", "ASKING", "ASKING_AGAIN", "ASKING_ALL", "FENCE", "RESETTING"} {
		t.Run(rule, func(t *testing.T) {
			if output := search(t, "delivery.pml", "-DWITHOUT_"+rule); !strings.Contains(output, "assertion violated") {
				t.Fatal(output)
			}
		})
	}
}
