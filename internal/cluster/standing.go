package cluster

// Standing says whether a server may be given work, and if not, why. Package health decides it.
type Standing uint8

// The standings. A server that is not Steady is given work only when no better one is left.
const (
	// OnProbation has yet to keep its lease, without trouble, for long enough.
	OnProbation Standing = iota
	Steady
	// Parted was replaced with a group whose links to the other servers failed. The group still reach each other.
	Parted
	// Unanswered drains because its few ends are silent, and ends that drain by itself.
	Unanswered
	// Limping was replaced for a bad link of its own, or a lack of CPU.
	Limping
	// Unfit could not serve an address now.
	Unfit
)

func (s Standing) String() string {
	return [...]string{"on_probation", "steady", "parted", "unanswered", "limping", "unfit"}[s]
}

// SetAside reports whether the standing comes with a fence, and passes to the node's next incarnation.
func (s Standing) SetAside() bool { return s == Parted || s == Limping }

// Ends is what a server's probes of its phones and carriers have found. Any silence asks for its replacement.
type Ends uint8

// The findings.
const (
	InTouch Ends = iota
	// NeverAnswered is a silence in a cluster whose ends may just ignore probes.
	NeverAnswered
	// FewSilent is that of so few ends that they may have gone away by themselves.
	FewSilent
	ManySilent
)

// Silent reports whether the server asks to be replaced.
func (e Ends) Silent() bool { return e != InTouch }

// CutOff reports whether the server's ends are silent in a cluster where some are known to answer probes.
func (s Server) CutOff() bool { return s.Ends.Silent() && s.Ends != NeverAnswered }

// eagerTries is how many holders in a row may find the ends silent before the servers that have just failed stop trying again at once.
// That takes longer than a silent call lasts.
const eagerTries = 12

// NeedsAnyRelief reports whether the server's ends are silent, so lately that even a server which was cut off itself is worth a try.
func (s Server) NeedsAnyRelief() bool { return s.Ends.Silent() && s.Tries > 0 && s.Tries <= eagerTries }

// Stays reports whether the server keeps what it has.
func (s Server) Stays() bool { return !s.Fenced && !s.Draining }

// Relieves reports whether a server that drains can give its work to this one, be it for want of a better.
func (s Server) Relieves() bool { return s.Stays() && s.Standing != Unfit }

// Sound reports whether nothing speaks against giving the server work.
func (s Server) Sound() bool { return s.Relieves() && !s.Standing.SetAside() }

// Drained returns the entry of a server that an operator drains. It then takes no work until it is restarted.
func (s Server) Drained() (entry Server, changed bool) {
	entry, entry.Draining = s, true
	if s.Standing == Unanswered {
		entry.Standing = OnProbation
	}
	return entry, !s.Draining || entry.Standing != s.Standing
}
