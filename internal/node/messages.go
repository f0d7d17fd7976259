package node

import (
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/base/loop"
	"stayline/internal/base/panics"
	"stayline/internal/call"
	"stayline/internal/sip"
	"stayline/internal/sip/auth"
	"stayline/internal/sip/lamps"
	"stayline/internal/sip/registrar"
	"stayline/internal/sip/transport"
)

// strangerBacklog is for messages that anybody could have written, such as a CANCEL or a BYE with a tag that is not ours.
const strangerBacklog = messageBacklog / 8

func (in *incarnation) onSIP(message sipgo.Message, flow sip.Flow, at time.Time) {
	in.received.Add(1)
	request, _ := message.(*sipgo.Request)
	dispatch := func() { in.dispatch(message, flow, at) }
	in.contain(request, flow, func() {
		if request == nil || !in.guard.Recall(in.loop.Now(), in.directory(), request, flow, func() { go in.contain(request, flow, dispatch) }) {
			dispatch()
		}
	})
}

// contain lets a panic end only the message that is being handled. A request, if it is one, gets 500.
func (in *incarnation) contain(request *sipgo.Request, flow sip.Flow, handle func()) {
	if panics.Contain(panics.Message, in.log, handle) && request != nil && !request.IsAck() {
		in.contain(nil, flow, func() {
			in.transport.Send(sip.Reply(request, flow, sipgo.StatusInternalServerError, "Server Internal Error"))
		})
	}
}

func (in *incarnation) onSeated(binding registrar.Binding) {
	in.lampLoop.Post(func() { in.lamps.Seated(binding) })
}

func (in *incarnation) onVacated(flow sip.Flow) {
	in.lampLoop.Post(func() { in.lamps.Vacated(flow) })
}

// showRegistrar tells it who sends on a flow, unless it is busy. It sees a REGISTER for itself.
func (in *incarnation) showRegistrar(request *sipgo.Request, flow sip.Flow) {
	if request == nil || request.Method == sipgo.REGISTER {
		return
	}
	if seen, tells := registrar.SightingOf(request, flow); tells {
		in.registrarLoop.Offer(func() { in.contain(nil, flow, func() { in.registrar.Notice(seen) }) }, registerBacklog/8)
	}
}

// dispatch gives a message to its loop. If that is too far behind, a datagram is dropped, and its sender repeats it.
// Nobody repeats a message on a connection, so that one is queued all the same, and its connection waits for it.
func (in *incarnation) dispatch(message sipgo.Message, flow sip.Flow, at time.Time) {
	request, _ := message.(*sipgo.Request)
	to := inbox{in.loop, "message", messageBacklog, nil}
	handle := func() { in.server.Receive(message, flow, at) }
	switch in.showRegistrar(request, flow); {
	case registrar.Awaits(message):
		to, handle = inbox{in.registrarLoop, "register", registerBacklog, &in.registering}, func() { in.registrar.Answered(message.(*sipgo.Response), flow) }
	case request != nil && request.Method == sipgo.REGISTER:
		to, handle = inbox{in.registrarLoop, "register", registerBacklog, &in.registering}, func() { in.registrar.Handle(request, flow) }
	case lamps.Takes(message):
		if to, handle = (inbox{in.lampLoop, "lamp", lampBacklog, nil}), func() { in.lamps.Receive(message, flow) }; request != nil {
			to.sources = &in.watching
		}
	case request != nil && in.server.Screen(request, flow, at):
		return
	case request != nil && !request.IsCancel() && !request.To().Params.Has("tag"):
		to = inbox{in.loop, "new", newCallBacklog, &in.calling}
	case !in.server.Proved(message):
		to = inbox{in.loop, "stranger", strangerBacklog, &in.straying}
	}
	contained := func() { in.contain(request, flow, handle) }
	switch {
	case to.offer(flow, contained):
	case flow.Transport == sip.UDP:
		shed.WithLabelValues(to.kind).Inc()
	case to.sources == &in.calling && request.IsInvite() && !call.IsEmergency(in.directory(), auth.Caller{}, request, in.loop.Now()):
		shed.WithLabelValues(to.kind).Inc()
		in.transport.Send(sip.Reply(request, flow, sipgo.StatusServiceUnavailable, "Service Unavailable"))
	default:
		handled := make(chan struct{})
		to.loop.Post(func() { contained(); close(handled) })
		select {
		case <-handled:
		case <-in.ctx.Done():
		}
	}
}

// inbox is a loop's room for one kind of message.
type inbox struct {
	loop    *loop.Real
	kind    string
	backlog int
	// sources is set for requests from anyone, of which no one source may have over half of the room.
	sources *transport.Backlog
}

func (i inbox) offer(flow sip.Flow, handle func()) (taken bool) {
	source := flow.Remote.Addr()
	if i.sources == nil {
		return i.loop.Offer(handle, i.backlog)
	}
	if !i.sources.Enter(source, i.backlog/2) {
		return false
	}
	if taken = i.loop.Offer(func() { i.sources.Leave(source); handle() }, i.backlog); !taken {
		i.sources.Leave(source)
	}
	return taken
}
