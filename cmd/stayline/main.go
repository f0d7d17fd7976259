// Stayline is a clustered phone server that keeps calls alive when a server dies.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"runtime/debug"
	"slices"
	"strings"
	"syscall"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"stayline/internal/base/version"
)

const (
	exitFailed   = 1
	exitBadInput = 2
)

// root gets each command from the init function of the command's file.
var root = &cobra.Command{
	Use:           "stayline",
	Short:         "A clustered phone server that keeps calls alive when a server dies",
	Version:       version.String(),
	SilenceErrors: true,
	SilenceUsage:  true,
}

// inputError is an error that the user mends by changing a flag or a file.
type inputError struct{ error }

func (inputError) BadInput() bool  { return true }
func (e inputError) Unwrap() error { return e.error }

// badInput makes a command exit with 2. So does any error whose BadInput method returns true.
func badInput(err error) error {
	if err == nil {
		return nil
	}
	return inputError{err}
}

func main() {
	crashBySignal()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // A second signal ends the process at once.
	os.Exit(execute(ctx))
}

// crashBySignal makes a panic or a fatal error end the process with SIGABRT. Go would exit with 2, which a supervisor
// takes for bad input and does not restart. No core is dumped, since it would hold the secret and the keys of calls.
func crashBySignal() {
	_ = syscall.Setrlimit(syscall.RLIMIT_CORE, &syscall.Rlimit{}) // Lowering a limit cannot fail.
	debug.SetTraceback("crash")
}

func execute(ctx context.Context) int {
	started := false
	noteStart(root, &started)
	cmd, err := root.ExecuteContextC(ctx)
	if err == nil {
		return 0
	}
	fmt.Fprintln(os.Stderr, "stayline:", err)
	if !started {
		fmt.Fprintf(os.Stderr, "See '%s --help'.\n", cmd.CommandPath())
		return exitBadInput
	}
	var input interface{ BadInput() bool }
	if errors.As(err, &input) && input.BadInput() {
		return exitBadInput
	}
	return exitFailed
}

// noteStart tells a command's own errors from cobra's complaints about flags and arguments.
func noteStart(cmd *cobra.Command, started *bool) {
	if run := cmd.RunE; run != nil {
		cmd.RunE = func(cmd *cobra.Command, args []string) error {
			if err := refuseEmpty(cmd, args); err != nil {
				return err
			}
			*started = true
			return run(cmd, args)
		}
	} else if cmd.HasParent() {
		// Cobra would answer an unknown subcommand with help and success.
		cmd.Args = cobra.NoArgs
		cmd.RunE = func(*cobra.Command, []string) error { return errors.New("a subcommand is needed") }
	}
	for _, child := range cmd.Commands() {
		noteStart(child, started)
	}
}

// refuseEmpty is for a script whose variable is not set. An empty value would pass for none, and so select everything.
func refuseEmpty(cmd *cobra.Command, args []string) (err error) {
	blank := func(text string) bool { return strings.TrimSpace(text) == "" }
	if i := slices.IndexFunc(args, blank); i >= 0 {
		err = fmt.Errorf("argument %d is empty", i+1)
	}
	cmd.Flags().Visit(func(flag *pflag.Flag) {
		values := []string{flag.Value.String()}
		if list, is := flag.Value.(pflag.SliceValue); is {
			values = list.GetSlice()
		}
		if flag.Value.Type() != "func" && (len(values) == 0 || slices.ContainsFunc(values, blank)) { // A function checks its own.
			err = fmt.Errorf("--%s is empty; give it a value, or leave it out", flag.Name)
		}
	})
	return err
}
