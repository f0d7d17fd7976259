package path

import (
	"slices"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/sip"
	"stayline/internal/sip/registrar"
)

// likeness is how surely a registered device is the one at the end of a path.
type likeness uint8

const (
	unlike likeness = iota
	// sameMachine is a device on UDP that may have sent a large request by TCP, with that port in its Contact (RFC 3261 §18.1.1).
	sameMachine
	// sameSocket differs only in the parameters of its Contact.
	sameSocket
	sameContact
	sameFlow
)

// findDevice returns the index of the end among its extension's devices, or -1. target is its Contact in the dialog.
// Another device must never be taken for the end: it would answer 481, and so end the call.
func (p *Path) findDevice(contacts []registrar.Contact, target string) int {
	if p.Device != "" {
		return slices.IndexFunc(contacts, func(c registrar.Contact) bool { return c.Device == p.Device })
	}
	found, best := -1, unlike
	for i, contact := range contacts {
		switch like := likenessOf(contact, p.Flow, target); {
		case like > best:
			found, best = i, like
		case like == sameMachine && best == sameMachine:
			found = -1
		}
	}
	return found
}

func likenessOf(contact registrar.Contact, flow sip.Flow, target string) likeness {
	if slices.Contains(contact.Flows, flow) {
		return sameFlow
	}
	i := slices.IndexFunc(contact.Flows, func(f sip.Flow) bool { return f.Remote.Addr() == flow.Remote.Addr() })
	var registered, used sipgo.Uri
	switch {
	case i < 0:
	case contact.URI == target:
		return sameContact
	case flow.Transport.Secure() && !contact.Flows[i].Transport.Secure():
	case sip.ParseURI(contact.URI, &registered) != nil || sip.ParseURI(target, &used) != nil || registered.User != used.User:
	case registered.Host == used.Host && registered.Port == used.Port:
		return sameSocket
	case flow.Transport == sip.TCP && contact.Flows[i].Transport == sip.UDP:
		// A phone that has learned its public address on one transport may still name its private one on the other.
		if public := sip.HostOf(flow.Remote.Addr()); registered.Host == used.Host || registered.Host == public || used.Host == public {
			return sameMachine
		}
	}
	return unlike
}
