package directory

import (
	"cmp"
	"net/netip"
	"net/url"

	"stayline/internal/base/webhook"
)

// Webhook points to the fields of one of a tenant's webhooks.
type Webhook struct {
	field       string
	URL, Secret *string
}

// Webhooks returns all, whether or not they are set.
func (t *Tenant) Webhooks() []Webhook {
	return []Webhook{
		{"emergency_webhook", &t.EmergencyWebhook, &t.EmergencyWebhookSecret},
		{"recording_webhook", &t.RecordingWebhook, &t.RecordingWebhookSecret},
		{"push_webhook", &t.PushWebhook, &t.PushWebhookSecret},
	}
}

func (t *Tenant) dropSecrets() {
	for _, hook := range t.Webhooks() {
		*hook.Secret = ""
	}
}

// keepWebhooks fills in what a listing leaves out.
func (e *edit) keepWebhooks(t *Tenant, old Tenant) {
	for i, hook := range t.Webhooks() {
		was := old.Webhooks()[i]
		*hook.Secret = cmp.Or(*hook.Secret, e.kept(hook.field+"_secret", *was.Secret))
		if *hook.URL == Hidden {
			*hook.URL = cmp.Or(*was.URL, Hidden)
		}
		if *hook.URL == "" {
			*hook.Secret = ""
		}
	}
}

func (e *edit) checkWebhooks(at place, t Tenant) {
	for _, hook := range t.Webhooks() {
		if *hook.URL == "" {
			continue
		}
		if secret := *hook.Secret; secret != "" && (len(secret) < webhook.MinSecret || !text.fits(secret)) {
			e.fail(at, hook.field+"_secret", "%s_secret must have at least %d characters, and at most 255 bytes; `openssl rand -hex 32` makes one", hook.field, webhook.MinSecret)
		}
		if !isPrivateWay(*hook.URL) {
			e.fail(at, hook.field, "%s must be an https URL, or an http one for a loopback address", hook.field)
		}
	}
}

// isPrivateWay reports whether nobody on the way to a URL can read what is sent.
func isPrivateWay(address string) bool {
	hook, err := url.Parse(address)
	if err != nil || !text.fits(address) || hook.Hostname() == "" {
		return false
	}
	ip, _ := netip.ParseAddr(hook.Hostname())
	return hook.Scheme == "https" || hook.Scheme == "http" && ip.IsLoopback()
}
