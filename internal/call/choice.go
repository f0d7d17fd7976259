package call

import (
	"time"

	"stayline/internal/call/routing"
	"stayline/internal/call/script"
	"stayline/internal/media/spoken"
	"stayline/internal/provision/directory"
)

// choiceWait is the time for the key after the prompt. The script bounds the two together.
const choiceWait = 1500 * time.Millisecond

// helpOrPickup is the program for digits such as *82911, which are both an emergency call and a pickup. Only the caller
// knows which, so it is asked. Anything but the key for the pickup means the emergency service.
type helpOrPickup struct {
	Service   directory.Destination `cbor:"1,keyasint"`
	Extension string                `cbor:"2,keyasint"`
}

func (h *helpOrPickup) Next(_ script.World, last script.Outcome) []script.Verb {
	switch {
	case last.Of == script.Starts:
		answer, ask := script.Answer(), script.Gather(spoken.EmergencyOrPickup, choiceWait)
		answer.Urgent, ask.Urgent, ask.Lenient = true, true, true
		return []script.Verb{answer, ask}
	case last.Keys == "1":
		return []script.Verb{script.PickUp(h.Extension)}
	case last.Of == script.PicksUp:
		return []script.Verb{script.Play(spoken.NoCallToPickUp), script.HangUp(last.Failure)}
	case last.Of == script.Dials:
		return []script.Verb{script.Play(spoken.Failure), script.HangUp(last.Failure)}
	}
	return []script.Verb{script.Dial(h.Service, "")}
}

func (*helpOrPickup) Complete(script.World, string) bool { return true }

func choiceFor(meant routing.Meaning) program {
	return program{Choice: &helpOrPickup{Service: directory.Destination(meant.Target.Name), Extension: meant.Ringing}}
}
