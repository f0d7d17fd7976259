package registrar

import (
	"strconv"
	"time"

	"stayline/internal/provision/directory"
	"stayline/internal/sip/push"
)

// remindAhead is how long before its binding expires a device is first woken to refresh it (RFC 8599 §5.5).
const remindAhead = 2 * time.Minute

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

// remind wakes a device whose binding is about to expire, up to three times.
func (r *Registrar) remind(e *entry, now time.Time) {
	ahead := min(remindAhead, e.Interval/4)
	if left := e.expires.Sub(now); left > ahead || left <= grace || now.Sub(e.reminded) < ahead/3 {
		return
	}
	e.reminded = now
	r.cfg.Push(push.Notice{
		ID: e.ID + "-" + strconv.FormatInt(now.UnixMilli(), 10), Reason: push.Register,
		Tenant: e.Tenant, Extension: e.Extension, Device: push.DeviceIn(e.URI), ExpiresAt: e.expires.UTC(),
	}, func(error) {})
}
