package session

import (
	"slices"
	"time"

	"stayline/internal/sip/sdp"
)

// Trial asks the end to take the codecs of another, before a transfer puts the two together. It lapses by itself, since
// the transfer may be another call's.
type Trial struct {
	Codecs sdp.Codecs `cbor:"1,keyasint"`
	Until  time.Time  `cbor:"2,keyasint"`
}

// Tried returns the codecs of the trial, or nil if none is under way.
func (s *Session) Tried(now time.Time) sdp.Codecs {
	if now.Before(s.Trial.Until) {
		return s.Trial.Codecs
	}
	return nil
}

// Try starts or goes on with a trial, and reports whether the end has refused it.
func (s *Session) Try(codecs sdp.Codecs, now, until time.Time) (refused bool) {
	if !slices.Equal(s.Tried(now), codecs) {
		s.Trial, s.RefusesChange = Trial{codecs, until}, false
	}
	return s.RefusesChange
}

// EndTrial has the end fit its peer again.
func (s *Session) EndTrial() {
	if s.Trial.Codecs != nil {
		s.Trial, s.RefusesChange = Trial{}, false
	}
}
