package harness

import (
	"fmt"
	"os"
	"runtime"

	"stayline/internal/lab/scenario"
)

// leastCores is the smallest machine that a process of the lab is told it has.
const leastCores = 4

// nodeCores shares the machine among the servers that the largest fault leaves.
func nodeCores(s *scenario.Scenario) int {
	survivors := s.Servers
	for _, fault := range s.Faults {
		survivors = min(survivors, s.Servers-fault.Count)
	}
	return max(leastCores, runtime.NumCPU()/max(1, survivors))
}

// withCores returns the environment of a child. Twenty runtimes that each take the whole machine for theirs
// start so many threads that all of them wait. A GOMAXPROCS of the user's comes later, and wins.
func withCores(cores int) []string {
	return append([]string{fmt.Sprint("GOMAXPROCS=", min(cores, runtime.NumCPU()))}, os.Environ()...)
}
