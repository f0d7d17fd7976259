package panics

import (
	"context"
	"log/slog"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
)

func TestAContainedPanicIsLoggedAndCounted(t *testing.T) {
	var text strings.Builder
	log, count := slog.New(slog.NewTextHandler(&text, nil)), contained.WithLabelValues(string(Call))
	before := testutil.ToFloat64(count)
	if Contain(Call, log, func() {}) || !Contain(Call, log, func() { panic("the cause") }, slog.String("call", "c1")) {
		t.Error("Contain misreports what happened")
	}
	for _, want := range []string{"the cause", "panics_test.go", "call=c1"} {
		if !strings.Contains(text.String(), want) {
			t.Errorf("the log lacks %q: %s", want, &text)
		}
	}
	if got := testutil.ToFloat64(count) - before; got != 1 {
		t.Errorf("%v panics were counted", got)
	}
}

func TestAnEscalatedPanicExitsPastACleanUpThatHangs(t *testing.T) {
	if os.Getenv("PANICKING_CHILD") != "" {
		defer time.Sleep(time.Hour)
		defer Exit()
		Contain(Message, slog.Default(), func() {
			defer Escalate()
			panic("the cause")
		})
		return
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	child := exec.CommandContext(ctx, os.Args[0], "-test.run="+t.Name())
	child.Env = append(os.Environ(), "PANICKING_CHILD=1")
	if output, _ := child.CombinedOutput(); child.ProcessState.ExitCode() != 1 || !strings.Contains(string(output), "panic: the cause") {
		t.Errorf("%v: %s", child.ProcessState, output)
	}
}
