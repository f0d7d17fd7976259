package call

import (
	"errors"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/auth"
	"stayline/internal/directory"
	"stayline/internal/ident"
)

// New returns a call at epoch 1. Its first event is Invited.
func New(ident.CallID) Machine { return nil }

// Decode restores a call. Its first event is Adopted.
func Decode([]byte) (Machine, error) { return nil, errors.ErrUnsupported }

// Place returns the phone that a trunk's call will most likely ring.
func Place(directory.Directory, auth.Caller, *sipgo.Request) (Phone, bool) { return Phone{}, false }

// IsEmergency reports whether an INVITE is for an emergency number.
func IsEmergency(directory.Directory, *sipgo.Request) bool { return false }
