package directory

import (
	"cmp"
	"slices"
)

// Stored returns a thing's stored form, which has its secrets, or nil.
func (s *Snapshot) Stored(ref Ref) []byte { return s.table.Get(ref.key()) }

// Title returns what people call a thing beside its extension or number, if anything.
func (s *Snapshot) Title(ref Ref) string {
	switch thing := s.thing(ref).(type) {
	case Phone:
		return thing.Name
	case Queue:
		return thing.Name
	case NumberRow:
		return thing.Name
	case Tenant:
		return thing.Domain
	}
	return ""
}

// Secrets names the passwords and PINs that a thing has, and that Get leaves out.
func (s *Snapshot) Secrets(ref Ref) (fields []string) {
	note := func(field, value string) {
		if value != "" {
			fields = append(fields, field)
		}
	}
	switch thing := s.thing(ref).(type) {
	case Tenant:
		for _, hook := range thing.Webhooks() {
			note(hook.field+"_secret", *hook.Secret)
		}
	case Phone:
		note("password", cmp.Or(thing.HA1, thing.HA1SHA256))
	case Room:
		note("pin", thing.PIN)
		note("moderator_pin", thing.ModeratorPIN)
	case Trunk:
		note("password", thing.Password)
	}
	if ref.Kind == KindPhone || ref.Kind == KindGroup {
		box, _ := s.Mailbox(ref.Tenant, ref.Name)
		note("voicemail.pin", box.PIN)
	}
	return fields
}

// SoundOf returns a sound that the tenant names, as 16-bit little-endian samples, or nil.
func (s *Snapshot) SoundOf(tenant, name string) []byte {
	if tenant == "" || !slices.Contains(s.sounds(tenant), name) {
		return nil
	}
	return s.audio(name)
}
