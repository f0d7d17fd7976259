package node

import (
	"context"
	"errors"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/base/trouble"
	"stayline/internal/base/webhook"
	"stayline/internal/call"
	"stayline/internal/cluster/peer"
	"stayline/internal/ledger"
	"stayline/internal/operation/alarm"
	"stayline/internal/provision"
	"stayline/internal/provision/directory"
	"stayline/internal/sip/lamps"
	"stayline/internal/sip/push"
	"stayline/internal/sip/registrar"
	"stayline/internal/sip/shaken"
)

// lampBacklog bounds what may wait on the lamps' loop when a message for it is dropped. Every sender repeats its own.
const lampBacklog = 30000

func (in *incarnation) wireLamps(session *ledger.Session, guard lamps.Guard) {
	in.lamps = lamps.New(lamps.Config{
		Self: in.self.Incarnation, Loop: in.lampLoop, Store: lamps.Ledger{Session: session}, Directory: in.directory, Guard: guard,
		Send: in.transport.Send, Rand: newRand(), Log: in.log,
		SendPeer: func(to ident.Incarnation, message lamps.Message) { in.link.Send(to, peer.Message{Lamps: &message}) },
		Locate: func(phone lamps.Phone, done func([]registrar.Contact, error)) {
			registrar.Lookup(session, in.directory(), phone.Tenant, phone.Extension, done)
		},
	}, in.view)
}

// settingTime bounds a phone's change, so that a server that wakes from a freeze does not undo a later one.
const settingTime = 5 * time.Second

// office implements server.Office.
type office struct{ *incarnation }

func (o office) Show(shown lamps.Call) { o.lampLoop.Post(func() { o.lamps.Show(shown) }) }

func (o office) FindRinging(wanted lamps.Search, done func(ident.CallID)) {
	o.lampLoop.Post(func() { o.lamps.FindRinging(wanted, done) })
}

func (o office) Set(request string, setting directory.Setting, done func(error)) {
	ctx, cancel := context.WithTimeout(o.ctx, settingTime)
	go func() {
		defer cancel()
		_, err := o.node.provisioning.Apply(ctx, directory.Change{Settings: []directory.Setting{setting}}, provision.Options{Request: provision.RequestID(request)})
		done(err)
	}()
}

func (o office) Alert(alert call.Alert, done func()) {
	receiver := func() alarm.Receiver { return alarm.ReceiverOf(o.directory(), alert) }
	go func() {
		if alarm.Post(o.ctx, o.log, receiver, alert) {
			done()
		}
	}()
}

func (o office) Sign(claims shaken.Claims, done func(identity string)) {
	go func() {
		identity, err := o.node.shaken.Sign(claims)
		if err != nil {
			trouble.Node.Raise("cannot_sign", "calls leave unsigned on a trunk that is to sign them: "+err.Error())
		}
		done(identity)
	}()
}

func (o office) Verify(invite shaken.Invite, done func(shaken.Verdict)) {
	go func() {
		verdict := o.node.shaken.Verify(o.ctx, invite)
		if verdict.Outcome == shaken.Unchecked {
			trouble.Node.Raise("cannot_verify", "calls go unchecked on a trunk that is to verify them: this server has no shaken.ca_file")
		}
		done(verdict)
	}()
}

func (o office) Push(notice push.Notice, done func(error)) {
	tenant, _ := o.directory().Tenant(notice.Tenant)
	if tenant.PushWebhook == "" {
		done(errors.New("the tenant no longer has a push_webhook"))
		return
	}
	go func() {
		err := o.node.pushes.Send(o.ctx, webhook.Receiver{URL: tenant.PushWebhook, Secret: tenant.PushWebhookSecret}, notice)
		if err != nil && !notice.PutOff(err) && o.ctx.Err() == nil {
			trouble.Node.Raise("push_webhook_failing", "the push_webhook of tenant "+notice.Tenant+" fails, so sleeping mobiles do not ring: "+err.Error())
		}
		done(err)
	}()
}
