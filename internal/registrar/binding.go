// Package registrar keeps the phones' registrations. Each belongs to the service address that it arrived on.
package registrar

import "stayline/internal/sip"

// Contact is one registered device, as a call needs it.
type Contact struct {
	URI string `cbor:"1,keyasint"`
	// Device is the same for all flows of one device, and when it reconnects. A call rings a device once.
	Device string `cbor:"2,keyasint"`
	// Flows lead to the device, best first. There are several under RFC 5626.
	Flows []sip.Flow `cbor:"3,keyasint"`
}
