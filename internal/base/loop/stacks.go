package loop

import (
	"runtime/pprof"
	"slices"
	"strings"
)

// Stacks says where each Real loop of the process is.
func Stacks() []string {
	var all strings.Builder
	_ = pprof.Lookup("goroutine").WriteTo(&all, 1) // A Builder takes everything.
	return slices.DeleteFunc(strings.Split(all.String(), "\n\n"), func(stack string) bool { return !strings.Contains(stack, "loop.(*Real).Run") })
}
