package panics

// maxRounds is far more than any call needs in one step.
const maxRounds = 10_000

// Rounds counts those of a loop that goes on until nothing more changes. Nothing could stop one that a bug makes endless,
// so it is turned into a panic, which can be contained.
type Rounds int

// Next begins another.
func (r *Rounds) Next() {
	if *r++; *r > maxRounds {
		panic("a loop does not come to rest")
	}
}
