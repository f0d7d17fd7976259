// Package panics decides how far a panic reaches. One that a message or a call causes must end only that, or it would
// stop each heir in turn. Any other ends the process at once, so that a takeover can begin.
package panics

import (
	"fmt"
	"log/slog"
	"os"
	"runtime/debug"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"
)

// Scope is what a contained panic ends.
type Scope string

// The scopes are the metric's labels.
const (
	Message Scope = "message"
	Call    Scope = "call"
)

// LogPrefix begins the message that is logged for a contained panic.
const LogPrefix = "a panic ends one "

const (
	exitCode = 1 // After 2, which means bad input, the package's unit would not restart the node.
	// lastWords is how long the exit waits for a standard error that nobody reads.
	lastWords = 100 * time.Millisecond
)

var (
	contained = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "stayline_panics_total", Help: "Panics that ended one message or one call. Each is a bug in the program.",
	}, []string{"scope"})
	// Anybody can send messages, so their stacks could fill a disk.
	messageLogs = rate.NewLimiter(1, 10)
)

func init() { // An alert on the increase must see the zero before it.
	contained.WithLabelValues(string(Message))
	contained.WithLabelValues(string(Call))
}

// fatal is a panic that nothing may contain.
type fatal struct{ cause any }

func (f fatal) Error() string { return fmt.Sprint(f.cause) }

// Contain runs f. If that panics, it logs the cause with the attributes, and counts it.
func Contain(scope Scope, log *slog.Logger, f func(), attributes ...slog.Attr) (panicked bool) {
	defer func() {
		cause := recover()
		if _, escalated := cause.(fatal); escalated {
			panic(cause)
		}
		if panicked = cause != nil; panicked {
			report(scope, log, cause, attributes)
		}
	}()
	f()
	return false
}

func report(scope Scope, log *slog.Logger, cause any, attributes []slog.Attr) {
	contained.WithLabelValues(string(scope)).Inc()
	if scope == Message && !messageLogs.Allow() {
		return
	}
	details := []any{"cause", fmt.Sprint(cause), "stack", string(debug.Stack())}
	for _, attribute := range attributes {
		details = append(details, attribute)
	}
	log.Error(LogPrefix+string(scope), details...)
}

// Escalate is deferred by code that changes what many calls share. No Contain further up stops its panic.
func Escalate() {
	if cause := recover(); cause != nil {
		panic(fatal{cause})
	}
}

// Exit is deferred after a clean-up that waits for other goroutines, which would turn a panic into a hang.
func Exit() {
	if cause := recover(); cause != nil {
		time.AfterFunc(lastWords, func() { os.Exit(exitCode) })
		fmt.Fprintf(os.Stderr, "panic: %v\n\n%s", cause, debug.Stack())
		os.Exit(exitCode)
	}
}
