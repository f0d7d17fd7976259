// Package auth decides who sent a request: a phone, by digest, or a trunk, by its address.
package auth

// Caller is the proven sender of a request: a tenant's extension, or a trunk.
type Caller struct {
	Tenant    string `cbor:"1,keyasint,omitempty"`
	Extension string `cbor:"2,keyasint,omitempty"`
	Trunk     string `cbor:"3,keyasint,omitempty"`
	// Credential is what a phone proved itself with. It stays on the server that checked it.
	Credential Credential `cbor:"-"`
}
