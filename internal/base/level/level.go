// Package level numbers what a build can store and send. A cluster uses nothing above its own level, which rises only
// once every node knows the higher one. So builds can run side by side until then, and an upgrade can be rolled back.
package level

import "fmt"

// Level only rises.
type Level uint8

// Each release that stores or sends anything new adds one level.
const (
	// Base is that of fcf2955, and of every cluster that has not finished an upgrade since.
	Base Level = iota
	// One is that of 80de31e.
	One
	// Two is that of ca0c8924.
	Two
	// Three is that of b9838188.
	Three
	// Four is that of c6a36477.
	Four
	Five

	// Highest is the highest that this build knows. A new cluster starts at it.
	Highest Level = iota - 1
	// Oldest is the lowest at which this build serves. Below it, a node only opens what earlier releases stored.
	Oldest = Three
)

// Refusal says that something needs a higher level than the cluster has.
type Refusal struct {
	What  string
	Needs Level
}

func (r Refusal) Error() string {
	return fmt.Sprintf("%s needs the cluster at level %d: upgrade every node, and then run `stayline upgrade finish`", r.What, r.Needs)
}

// Require returns a Refusal if what is named needs a level above l.
func (l Level) Require(needs Level, what string) error {
	if l < needs {
		return Refusal{what, needs}
	}
	return nil
}
