package server

import (
	"errors"
	"fmt"

	"stayline/internal/base/ident"
	"stayline/internal/call"
	"stayline/internal/call/script"
	"stayline/internal/cluster/peer"
	"stayline/internal/ledger/notes"
	"stayline/internal/provision/directory"
	"stayline/internal/server/callstore"
	"stayline/internal/server/part"
	"stayline/internal/sip/lamps"
	"stayline/internal/sip/push"
	"stayline/internal/sip/shaken"
	"stayline/internal/sounds"
	"stayline/internal/store"
)

// Office is what calls need from outside the cluster, and what a tenant sees of them. No method blocks, and each calls done from any goroutine.
type Office interface {
	Show(lamps.Call)
	FindRinging(wanted lamps.Search, done func(ident.CallID))
	// Alert calls done once the tenant's webhook has taken it.
	Alert(alert call.Alert, done func())
	// Set changes the provisioning, once for all copies of a request. Its error is directory.Problems if that does not allow it.
	Set(request string, setting directory.Setting, done func(error))
	// Sign gives "" if the server has no key.
	Sign(claims shaken.Claims, done func(identity string))
	Verify(invite shaken.Invite, done func(shaken.Verdict))
	Push(notice push.Notice, done func(error))
}

// services answers calls' requests. A new kind needs a case here, and nothing of the owner.
type services struct {
	// route brings a message to its call, after the present step.
	route    func(peer.ToOwner)
	office   Office
	store    *callstore.Store
	seal     sounds.Sealer
	dispatch func(call.Dispatch)
	env      *part.Env
}

func (s services) serve(request call.Request, answer func(call.Event)) {
	switch r := request.(type) {
	case call.FindRinging:
		s.office.FindRinging(r.Wanted, func(id ident.CallID) { answer(call.FoundRinging{Call: id}) })
	case call.Alert:
		s.office.Alert(r, func() { answer(call.Alerted{Alert: r}) })
	case call.Sign:
		s.office.Sign(r.Claims, func(identity string) { answer(call.Signed{Leg: r.Leg, Identity: identity}) })
	case call.Verify:
		s.office.Verify(r.Invite, func(verdict shaken.Verdict) { answer(call.Verified{Verdict: verdict}) })
	case call.Push:
		s.office.Push(r.Notice, func(err error) {
			if err != nil {
				answer(call.PushFailed{Device: r.Device})
			}
		})
	case call.Dispatch:
		s.dispatch(r)
	case call.AwaitCallBack:
		for _, txn := range s.env.View.AwaitCallBack(r.CallBack, s.env.Now()) {
			s.env.Root.Submit(txn, func(store.Result) {})
		}
	case call.Tell:
		s.route(peer.ToOwner{Call: r.To, Told: &r.Message})
	case call.Ask:
		s.ask(r, func(reply script.Reply, err error) { answer(call.Replied{Serial: r.Serial, Reply: reply, Err: err}) })
	}
}

func (s services) ask(q call.Ask, done func(script.Reply, error)) {
	switch {
	case q.Notes != nil:
		s.store.Read(*q.Notes, func(page notes.Page, err error) { done(script.Reply{Page: page}, err) })
	case q.Count != nil:
		s.store.Count(*q.Count, func(n int, err error) { done(script.Reply{Count: n}, err) })
	case q.Set != nil:
		s.office.Set(fmt.Sprintf("call-%s-%d", q.Call, q.Serial), *q.Set, func(err error) {
			if _, refused := errors.AsType[directory.Problems](err); refused {
				done(script.Reply{Refused: true}, nil)
				return
			}
			done(script.Reply{}, err)
		})
	case q.Find != nil:
		s.office.FindRinging(*q.Find, func(id ident.CallID) { done(script.Reply{Found: id}, nil) })
	case q.Seal != nil:
		s.seal(*q.Seal, func(file sounds.File, err error) {
			if errors.Is(err, sounds.ErrEmpty) || errors.Is(err, sounds.ErrLacking) {
				err = nil
			}
			done(script.Reply{File: file}, err)
		})
	}
}
