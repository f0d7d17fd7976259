package main

import (
	"strings"
	"testing"
)

func TestAnEmptyFlagOrArgumentIsRefusedBeforeAnythingIsAsked(t *testing.T) {
	o := newOperator(t)
	for _, line := range []string{
		"token create x --tenant", "token create x --scope", "token create x --token-file", "records --tenant", "records --month", "records --id",
		"calls --tenant", "list phones --tenant", "import phones x.csv --tenant", "backup x --passphrase-file", "hangup", "token revoke",
	} {
		for _, empty := range []string{"", " "} {
			cmd := o.command(line)
			cmd.Args = append(cmd.Args, empty)
			if said, _ := cmd.CombinedOutput(); cmd.ProcessState.ExitCode() != exitBadInput || !strings.Contains(string(said), "is empty") {
				t.Errorf("%s %q: %v: %s", line, empty, cmd.ProcessState, said)
			}
		}
	}
}
