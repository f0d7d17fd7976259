//go:build mutants

package mutants

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

const importPlanted = "$0\n\"stayline/internal/base/panics/planted\""

// Each of a call's methods asks the simulation's tests whether to panic.
func TestPlantedPanicsInTheSimulation(t *testing.T) {
	t.Parallel()
	planted := overlay(t, []cut{
		{"call/call.go", `import \(`, importPlanted},
		{"call/call.go", `func \(c \*call\) ([A-Z]\w+)\([^{]*\{`, `$0 planted.At("$1", c.Record.ID);`},
		{"call/broken.go", `import \(`, importPlanted},
		{"call/broken.go", `func \(c \*call\) Abandon\(.*\{`, `$0 planted.At("Abandon", c.Record.ID);`},
		{"call/step.go", `import \(`, importPlanted},
		{"call/step.go", `func \(c \*call\) Step\(.*\{`, `$0 planted.At("Step", c.Record.ID, event);`},
	})
	succeed(t, exec.CommandContext(t.Context(), "go", "test", "-vet=off", "-tags=mutants", "-overlay="+planted, "-run=^TestPlanted", "stayline/internal/sim"))
}

// The program panics at a message that names the place in its header X-Panic.
func TestPlantedPanicsInARealCluster(t *testing.T) {
	t.Parallel()
	at := func(place, message string) string {
		return `$0 for _, h := range ` + message + `.GetHeaders("X-Panic") { if h.Value() == "` + place + `" { panic("planted") } };`
	}
	planted := overlay(t, []cut{
		{"sip/parse.go", `func finish\(.*\{`, at("parser", "message")},
		{"server/edge/screen.go", `func \(e \*Edge\) Screen\(.*\{`, at("screen", "request")},
		{"server/edge/edge.go", `func \(e \*Edge\) Receive\(.*\{`, at("edge", "message")},
		{"sip/registrar/handle.go", `func \(\w+ \*Registrar\) Handle\((\w+) .*\{`, at("registrar", "${1}")},
		{"call/step.go", `func \(s \*step\) received\(.*\{`, at("step", "e.Message")},
		{"server/owner/steps.go", `func \(o \*Owner\) step\(.*\{`, `$0 if e, is := event.(call.Received); is { ` + at("owner", "e.Message")[2:] + ` };`},
	})
	binary := filepath.Join(t.TempDir(), "stayline")
	succeed(t, exec.CommandContext(t.Context(), "go", "build", "-overlay="+planted, "-o", binary, "stayline/cmd/stayline"))
	script := exec.CommandContext(t.Context(), "python3", "planted.py")
	script.Env = append(os.Environ(), "STAYLINE="+binary, "PYTHONPATH=../repro", "TMPDIR=/dev/shm")
	succeed(t, script)
}

func succeed(t *testing.T, command *exec.Cmd) {
	t.Helper()
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("%v: %v\n%.8000s", command, err, output)
	}
}
