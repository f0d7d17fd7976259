//go:build mutants

// Package mutants shows that each fence is tested: it takes one out of the source, through the go command's
// -overlay, and requires a named test to fail for the named reason. Run it with -tags mutants.
package mutants

import (
	"cmp"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"stayline/internal/base/nettest"
)

// cut replaces every match of a pattern in a file under internal/.
type cut struct{ file, pattern, with string }

var mutants = []struct {
	name           string
	cuts           []cut
	pkg, test, why string
}{
	{
		"store takes a fenced writer", []cut{{"cluster/writes.go", `.*WriterKey.*Delete: true.*`, ""}},
		"sim", "Seeds$", "the store took a write from",
	},
	{
		"ledger takes a fenced writer", []cut{{"ledger/batch.go", `case w.fenced:`, "case false:"}},
		"sim", "Seeds$", "the ledger took a write from",
	},
	{
		"ledger applies a batch twice", []cut{{"ledger/batch.go", `case h.number <= counter.applied:`, "case false:"}},
		"ledger", "CopiesAndSnapshots", "",
	},
	{
		"heir does not wait for the ledger's fence", []cut{
			{"server/takeover/sweep.go", `t.final\[inc\] == nil \|\| `, ""},
			{"server/takeover/listing.go", `ahead == nil \|\|`, "ahead == nil || final == nil ||"},
		},
		"sim", "Seeds$", "which can still save or act",
	},
	{
		"early list is not checked", []cut{
			{"server/takeover/listing.go", ` \|\| ahead.found.LastChange != final.LastChange`, ""},
			{"server/takeover/fencing.go", `ahead.found.LastChange != final.LastChange`, "false"},
		},
		"sim", "ListFromBeforeAHold", "does not hear",
	},
	{
		"ledger takes bindings under an old epoch", []cut{{"ledger/phones.go", `b.Under.Since < s.address\(b.Under.Address\).heldSince`, "false"}},
		"sip/registrar", "", "",
	},
	{
		"ledger takes a claim without its serial", []cut{{"ledger/calls.go", `return call.Serial == bid.Serial .*`, "return true"}},
		"sim", "EveryStep/internal/drain", "takes call|revives call",
	},
	{
		"servers obey a fenced owner", []cut{
			{"server/events.go", `case s.env.View.Fenced\(from\):`, "case false:"},
			{"server/holder/orders.go", `func \(o \*Orders\) accepts\(.*\{`, "$0 return true;"},
		},
		"sim", "EveryStep/internal/late_words", "which it knows to be fenced",
	},
	{
		"relay takes a fenced server's audio", []cut{{"media/relay/crew.go", `return .*view.Fenced\(sender\)`, "return false"}},
		"media/relay", "FencedAndOlderSendersAreRefused", "",
	},
	{
		"relay takes an old epoch's audio", []cut{{"media/relay/routes.go", `return epoch < current .*`, "return false"}},
		"media/relay", "FencedAndOlderSendersAreRefused", "",
	},
	{
		"grantor grants beside a loan", []cut{{"cluster/lease/grantor_core.go", ` && now >= g.lentUntil\(\)`, ""}},
		"cluster/lease", "StandbyHasItsLoan", "is not alone at the address",
	},
	{
		"restarted grantor forgets its loans", []cut{{"cluster/lease/grantor_core.go", `g.assumedLoans = .*`, ""}},
		"cluster/lease", "LoansExcludeEachOther", "is not alone at the address",
	},
	{
		"quiet waits for no loan", []cut{{"cluster/lease/grantor_core.go", `g.quietAt\(\)`, "g.end()"}},
		"cluster/lease", "AnotherHeirWaits", "is not alone at the address",
	},
	{
		"new standbys are known beside an old loan", []cut{{"cluster/lease/grantor_loans.go", ` && now >= g.lentUntil\(\)`, ""}},
		"cluster/lease", "NewStandbysAreKnown", "known after",
	},
	{
		"a hold waits for no standby", []cut{{"server/standby/holder.go", `return unconfirmed`, "return unconfirmed && false"}},
		"sim", "StandbyThatMissedAHold", "was told that it would not",
	},
	{
		"an address leaves before its standbys know", []cut{{"server/standby/holder.go", `len\(h.replicasOf\(w.at.Addr\(\)\)\) == 0`, "w.at.Port() == 0"}},
		"sim", "StandbyThatMissedAMove", "both serve an address",
	},
	{
		"relay ignores a loan's end", []cut{{"media/relay/loans.go", `p == nil \|\| p.until == 0`, "true"}},
		"media/relay", "StandbyRelaysOnlyWhile", "",
	},
	{
		"gate ignores the deadline", []cut{{"cluster/gate/keeper.go", `int64\(clock.BootNow\(\)\) < k.until.Load\(\)`, "k.until.Load() != 0"}},
		"cluster/gate", "KernelStops", "open at the deadline",
	},
	{
		"kernel drops nothing", []cut{{"cluster/gate/ruleset.go", `VerdictDrop`, "VerdictAccept"}},
		"cluster/gate", "KernelStops", "packet passed = true",
	},
	{
		"SIP goes round the gate", []cut{{"sip/transport/site.go", `\S+Gate.Open\(\)`, "true"}},
		"sip/transport", "NothingPassesAShutGate", "",
	},
	{
		"audio goes round the gate", []cut{{"media/relay/worker.go", `\S+Gate.Open\(\)`, "true"}},
		"media/relay", "ClosedGateSendsNothing", "",
	},
	{
		"CSeq ignores the epoch", []cut{{"call/leg/recovery.go", `s.Seq = .*raised.*`, ""}},
		"sim", "Seeds$", "for a second request",
	},
	{
		"200 OK goes before its write", []cut{{"server/owner/steps.go", `func \(o \*Owner\) apply\(st step\) \{`, `$0
			if st.call.admitted() && st.call.machine.Summary().Answered && !st.call.machine.Summary().Ended {
				for _, message := range st.effects.Send {
					o.sendToEnd(st.call, message)
				}
				st.effects.Send = nil
			}`}},
		"sim", "NoAnsweredCallOnFixedAddresses", "a saved call",
	},
	{
		"heir does not wait for the old grant", []cut{{"cluster/lease/grantor_core.go", `c.reached\(now, g.quietAt\(\)\)`, "true"}},
		"sim", "Seeds$", "acts after it was called quiet",
	},
	{
		"lease has no margin for clock rate", []cut{{"cluster/lease/lease.go", `lease - ClockError\(lease\)`, "lease"}},
		"sim", "Seeds$", "acts after it was called quiet|more than a lease after",
	},
}

func TestEachMutantIsCaught(t *testing.T) {
	for _, mutant := range mutants {
		t.Run(mutant.name, func(t *testing.T) {
			test := func(flags ...string) ([]byte, error) {
				words := append([]string{"test", "-vet=off", "-run=" + mutant.test, "stayline/internal/" + mutant.pkg}, flags...)
				return exec.CommandContext(t.Context(), "go", words...).CombinedOutput()
			}
			if output, err := test(); err != nil {
				t.Fatalf("the test fails with nothing taken out:\n%s", output)
			}
			tries := [][]string{nil}
			if mutant.test == "Seeds$" { // The first few seeds catch most.
				tries = [][]string{{"-seeds=100"}, nil}
			}
			var output, reason []byte
			mutated := "-overlay=" + overlay(t, mutant.cuts)
			for ; reason == nil && len(tries) > 0; tries = tries[1:] {
				output, _ = test(append([]string{mutated}, tries[0]...)...)
				reason = regexp.MustCompile(`_test\.go:\d+: .*(` + mutant.why + `).*`).Find(output)
			}
			if !strings.Contains(string(output), "--- FAIL") || reason == nil {
				t.Fatalf("not caught as expected:\n%.4000s", output)
			}
			t.Logf("%.150q", reason)
		})
	}
}

func overlay(t *testing.T, cuts []cut) string {
	dir, replaced := t.TempDir(), map[string]string{}
	for _, c := range cuts {
		original, err := filepath.Abs(filepath.Join("../../internal", c.file))
		nettest.Must(t, err)
		source, err := os.ReadFile(cmp.Or(replaced[original], original))
		nettest.Must(t, err)
		pattern := regexp.MustCompile(c.pattern)
		if !pattern.Match(source) {
			t.Fatalf("%s no longer has %s", c.file, c.pattern)
		}
		replaced[original] = filepath.Join(dir, filepath.Base(c.file))
		nettest.Must(t, os.WriteFile(replaced[original], pattern.ReplaceAll(source, []byte(c.with)), 0o600))
	}
	text, err := json.Marshal(map[string]any{"Replace": replaced})
	nettest.Must(t, err)
	path := filepath.Join(dir, "overlay.json")
	nettest.Must(t, os.WriteFile(path, text, 0o600))
	return path
}
