package lamps

import (
	"cmp"
	"strings"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/provision/directory"
	"stayline/internal/sip"
	"stayline/internal/sip/auth"
	"stayline/internal/sip/recent"
)

const keptRequests = 1 << 14

// mailboxes takes the feature servers' word on who has messages.
type mailboxes struct {
	env     *env
	publish func(Phone)
	errands *errands
	// stored says whether each request has been, so that a late copy does not undo a later request.
	stored *recent.Map[string, bool]
}

func newMailboxes(e *env, publish func(Phone), errands *errands) *mailboxes {
	return &mailboxes{env: e, publish: publish, errands: errands, stored: recent.New[string, bool](keptRequests)}
}

func hasMailbox(dir directory.Directory, mailbox Phone) bool {
	_, isPhone := dir.Phone(mailbox.Tenant, mailbox.Extension)
	_, isGroup := dir.Group(mailbox.Tenant, mailbox.Extension)
	return isPhone || isGroup
}

// notified handles a NOTIFY that no subscription of ours asked for.
func (m *mailboxes) notified(request *sipgo.Request, flow sip.Flow) {
	e, dir := m.env, m.env.Directory()
	caller, refusal := e.Guard.Check(e.Loop.Now(), dir, request, flow)
	if refusal != nil {
		e.Send(*refusal)
		return
	}
	replier := sip.NewReplier(request, flow)
	server, _ := dir.Trunk(caller.Trunk)
	tenant, allowed := auth.Served(dir, server, request)
	mailbox := Phone{tenant, cmp.Or(strings.Join(sip.Values(request, auth.MailboxHeader), ","), sip.User(request.Recipient), sip.User(request.To().Address))}
	summary, err := readSummary(request.Body())
	key := request.CallID().Value() + request.CSeq().Value() + request.Via().Params.GetOr("branch", "")
	switch stored, _ := m.stored.Get(key); {
	case !allowed:
		e.Send(replier.Reply(sipgo.StatusForbidden, "Forbidden"))
	case !hasMailbox(dir, mailbox):
		e.Send(replier.Reply(sipgo.StatusNotFound, "No Such Mailbox"))
	case err != nil:
		e.Send(replier.Reply(sipgo.StatusBadRequest, "Bad Message Summary"))
	case stored:
		e.Send(replier.Reply(sipgo.StatusOK, "OK"))
	default:
		if summary == emptySummary {
			summary = ""
		}
		var failed error // The store answers in order.
		errand := m.errands.store(mailbox, func(err error) { e.Loop.Post(func() { failed = err }) })
		e.Store.PutMailbox(mailboxKey(dir, mailbox), summary, func(err error) {
			e.Loop.Post(func() {
				if cmp.Or(err, failed) != nil {
					m.errands.cancel(errand)
					e.unavailable(replier, flow)
					return
				}
				m.stored.Put(key, true)
				m.publish(mailbox)
				m.errands.begin(errand)
				e.Send(replier.Reply(sipgo.StatusOK, "OK"))
			})
		})
	}
}

// unavailable is for a request that could not be stored. Over UDP its sender repeats it, and a later copy may succeed.
func (e *env) unavailable(replier sip.Replier, flow sip.Flow) {
	if flow.Transport.Reliable() {
		e.Send(replier.Reply(sipgo.StatusInternalServerError, "Server Internal Error", sipgo.NewHeader("Retry-After", "5")))
	}
}
