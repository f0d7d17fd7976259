package registrar

import (
	"slices"
	"strconv"
	"time"

	"stayline/internal/provision/directory"
	"stayline/internal/sip/push"
	"stayline/internal/sip/txn"
)

// remindAhead is how long before its binding expires a device is first woken to refresh it (RFC 8599 §5.5).
const remindAhead = 2 * time.Minute

// wakeableFor is how long after its last REGISTER a mobile is still woken for calls. Its system may hold back every reminder.
const wakeableFor = 7 * 24 * time.Hour

// wakeable reports whether a binding outlasts its expiry. One on UDP does not, since its flow may become another phone's unseen.
func (r *Registrar) wakeable(e *entry, now time.Time) bool {
	return e.Sleeps && e.Flow.Transport.Reliable() && now.Sub(e.StoredAt) < wakeableFor && canPush(r.cfg.Directory(), e.Tenant)
}

// withRoom removes the oldest mobiles that have expired, for as long as there are too many bindings.
func withRoom(newestFirst []Binding, now time.Time) []Binding {
	for i := len(newestFirst) - 1; i >= 0 && len(newestFirst) > MaxBindings; i-- {
		if b := &newestFirst[i]; b.Sleeps && now.Sub(b.StoredAt) > b.Interval+grace {
			newestFirst = slices.Delete(newestFirst, i, i+1)
		}
	}
	return newestFirst
}

// offerPush marks the contacts that are to be woken, for a tenant that has the means.
func (r *Registrar) offerPush(req *request, tenant string) {
	for i := range req.contacts {
		if device := push.DeviceIn(req.contacts[i].URI); device.Provider != "" && canPush(r.cfg.Directory(), tenant) {
			req.contacts[i].Sleeps, req.pushProvider = device.PRID != "", device.Provider
		}
	}
}

func canPush(dir directory.Directory, name string) bool {
	tenant, _ := dir.Tenant(name)
	return tenant.PushWebhook != ""
}

// sameApp recognises a woken device, whose address and Call-ID may both be new.
func (b *Binding) sameApp(other *Binding) bool {
	return b.Sleeps && push.DeviceIn(b.URI) == push.DeviceIn(other.URI)
}

// showsWaking reports whether a REGISTER must be stored even if it changes nothing, since a call may be waiting for it.
func (b *Binding) showsWaking(asked *Binding) bool {
	return b.Sleeps != asked.Sleeps || b.Sleeps && (b.CallID != asked.CallID || b.CSeq != asked.CSeq)
}

// reminder is how far a device has been woken to refresh its binding.
type reminder struct {
	at     time.Time // Of the last try.
	posted bool      // The webhook has been asked since the last refresh.
}

// remind wakes a device whose binding is about to expire, up to three times. Bindings that were inherited, or outlived an
// outage, are all due at once. Each lasts until the webhook has had room for it, and its device the time to answer.
func (r *Registrar) remind(e *entry, now time.Time) {
	ahead, left := min(remindAhead, e.Interval/4), e.expires.Sub(now)
	if left > ahead {
		e.reminder.posted = false
	}
	if left > ahead || left <= grace || now.Sub(e.reminder.at) < ahead/3 {
		return
	}
	e.reminder.at = now
	notice := push.Notice{
		ID: e.ID + "-" + strconv.FormatInt(now.UnixMilli(), 10), Reason: push.Register,
		Tenant: e.Tenant, Extension: e.Extension, Device: push.DeviceIn(e.URI), ExpiresAt: e.expires.UTC(),
	}
	r.cfg.Push(notice, func(err error) {
		r.cfg.Loop.Post(func() {
			if e.reminder.posted = e.reminder.posted || !notice.PutOff(err); !e.reminder.posted {
				e.reminder.at, e.expires = time.Time{}, txn.Latest(e.expires, r.cfg.Loop.Now().Add(ahead))
			}
		})
	})
}
