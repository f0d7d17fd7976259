package nettest

import (
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	"golang.org/x/sys/unix"
)

const coresEach = 4

// OwnCores waits for four cores that no other test of this process has, or for the whole of a smaller machine, and keeps them
// until the test ends. It returns the words that confine a command to them.
func OwnCores(t testing.TB) []string {
	t.Helper()
	free, err := freeCores()
	Must(t, err)
	cores := <-free
	t.Cleanup(func() { free <- cores })
	return []string{"taskset", "-c", cores}
}

var freeCores = sync.OnceValues(func() (chan string, error) {
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return nil, err
	}
	var cores []string
	for core := 0; len(cores) < allowed.Count(); core++ {
		if allowed.IsSet(core) {
			cores = append(cores, strconv.Itoa(core))
		}
	}
	shares := make(chan string, len(cores))
	for share := range slices.Chunk(cores, coresEach) {
		if len(share) == coresEach || len(shares) == 0 {
			shares <- strings.Join(share, ",")
		}
	}
	return shares, nil
})
