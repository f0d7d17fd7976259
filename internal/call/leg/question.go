package leg

import (
	"slices"
	"strings"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/call/liveness"
	"stayline/internal/sip/dialog"
	"stayline/internal/sip/txn"
)

// unknownDialog begins the Call-ID and the end's tag in a test of its stack. A proxy that follows calls by their Call-ID could
// otherwise take the refusal for the call's.
const unknownDialog = "unknown."

var questionMethods = [...]sipgo.RequestMethod{liveness.ByOptions: sipgo.OPTIONS, liveness.ByInfo: sipgo.INFO, liveness.ByBye: sipgo.BYE}

// question returns a request that only asks whether the end has a dialog.
func question(by liveness.Method) *request {
	return &request{Client: txn.Client{Method: questionMethods[by]}, standsIn: by == liveness.ByInfo}
}

// ask queues OPTIONS, or an empty INFO in its place.
func (q *Queue) ask(by liveness.Method) { *q = append(*q, question(by)) }

// test queues a question about a dialog that the end never had. It takes the way of the given one.
func (q *Queue) test(by liveness.Method, d dialog.Dialog) {
	r := question(by)
	d.CallID, d.RemoteTag = unknownDialog+d.CallID, unknownDialog+d.RemoteTag
	r.Fork, *q = &d, append(*q, r)
}

func (r *request) tests() bool {
	return r.Fork != nil && strings.HasPrefix(r.Fork.CallID, unknownDialog)
}

// testedBy reports whether a message is a response to such a question.
func (q *Queue) testedBy(m sipgo.Message) bool {
	_, isResponse := m.(*sipgo.Response)
	return isResponse && q.inFlight() && q.head().tests() && q.head().Fork.CallID == m.CallID().Value()
}

// role returns the method whose rules it follows.
func (r *request) role() sipgo.RequestMethod {
	if r.standsIn || r.tests() {
		return sipgo.OPTIONS
	}
	return r.Method
}

// by is for a request in that role.
func (r *request) by() liveness.Method {
	return liveness.Method(slices.Index(questionMethods[:], r.Method))
}

// begin starts its transaction.
func (r *request) begin(s Side) {
	if r.role() != sipgo.OPTIONS {
		r.Client = s.wire().begin(r.Method, r.Seq)
		return
	}
	if r.Client = s.wire().start(r.Method, r.Seq); !r.tests() {
		s.Life.AskedLightly(r.Seq, r.by(), s.Now)
	}
}

func echoOf(res *sipgo.Response) liveness.Echo {
	switch {
	case res.IsSuccess():
		return liveness.Accepted
	case res.StatusCode == sipgo.StatusCallTransactionDoesNotExists:
		return liveness.Unknown
	case dialogFailed(res.StatusCode):
		return liveness.Unreached
	}
	return liveness.Declined
}
