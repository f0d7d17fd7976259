package routing

// Failure is why a call was not answered: the status for the caller and the cause for the record.
type Failure struct {
	Status int    `cbor:"1,keyasint,omitempty"`
	Cause  string `cbor:"2,keyasint,omitempty"`
}

// The failures that the cluster decides by itself.
var (
	NotFound     = Failure{404, "not_found"}
	Barred       = Failure{403, "barred"}
	Loop         = Failure{482, "loop"}
	Busy         = Failure{486, "busy"}
	NoAnswer     = Failure{480, "no_answer"}
	Unreachable  = Failure{480, "unreachable"}
	Unavailable  = Failure{503, "unreachable"} // No trunk, anchor or lookup could be had.
	Incompatible = Failure{488, "incompatible"}
)

// Unidentified is the refusal of an end that takes no anonymous calls (RFC 5079).
var Unidentified = Failure{433, "refused"}

// Blocked is the refusal of a carrier whose network does not let the call through, whatever the callee would have done.
var Blocked = Failure{603, Unidentified.Cause}

// FromStatus turns an end's refusal into the caller's. A status that needs a header of the end's, or that
// would make the caller think that we are down, is not passed on (RFC 3261 §16.7).
func FromStatus(status int) Failure {
	switch status {
	case 486, 600, 603:
		return Failure{status, Busy.Cause}
	case 607, 608: // The callee's screening has declined it (RFC 8197, RFC 8688).
		return Failure{603, Busy.Cause}
	case 404, 410, 484, 604:
		return Failure{status, NotFound.Cause}
	case 408, 480, 487:
		return NoAnswer
	case 415, 488, 606:
		return Incompatible
	case 403, 433:
		return Failure{status, "refused"}
	case 482, 483:
		return Loop
	case 503:
		return Unavailable
	}
	return Failure{502, "failed"}
}

// FailsOver reports whether another host or trunk might take a call that one refused with the status.
func FailsOver(status int) bool {
	return status/100 == 5 || status/100 == 3 || status == 401 || status == 402 || status == 403 || status == 407 || status == 408
}

// Or returns whichever of two failures tells the caller more; on a tie, the later one.
func (f Failure) Or(later Failure) Failure {
	if later.weight() >= f.weight() {
		return later
	}
	return f
}

func (f Failure) weight() int {
	switch f.Cause {
	case "":
		return 0
	case Unreachable.Cause:
		return 1
	case NoAnswer.Cause:
		return 3
	case Busy.Cause:
		return 4
	}
	return 2
}
