package path

import "stayline/internal/sip"

// Way is a flow, and the host to which we may open its connection.
type Way struct {
	Flow sip.Flow `cbor:"1,keyasint"`
	Dial string   `cbor:"2,keyasint,omitempty"`
}
