package cluster

import "stayline/internal/base/codec"

// storedServer is a Server as the store has it, with a flag for each standing and finding.
type storedServer struct {
	entry

	Steady     bool `cbor:"6,keyasint,omitempty"`
	Limping    bool `cbor:"30,keyasint,omitempty"`
	Unanswered bool `cbor:"41,keyasint,omitempty"`
	Unfit      bool `cbor:"60,keyasint,omitempty"`
	Parted     bool `cbor:"182,keyasint,omitempty" level:"1"`

	Silent        bool `cbor:"8,keyasint,omitempty"`
	NeverAnswered bool `cbor:"11,keyasint,omitempty"`
	Few           bool `cbor:"40,keyasint,omitempty"`
}

// entry is a Server without its methods.
type entry Server

// MarshalCBOR implements cbor.Marshaler.
func (s Server) MarshalCBOR() ([]byte, error) {
	return codec.Encode(storedServer{
		entry:  entry(s),
		Steady: s.Standing == Steady, Limping: s.Standing == Limping, Unanswered: s.Standing == Unanswered, Unfit: s.Standing == Unfit, Parted: s.Standing == Parted,
		Silent: s.Ends.Silent(), NeverAnswered: s.Ends == NeverAnswered, Few: s.Ends == FewSilent,
	})[1:], nil
}

// UnmarshalCBOR implements cbor.Unmarshaler. Of several flags, which fcf2955 may set, the gravest counts.
func (s *Server) UnmarshalCBOR(data []byte) error {
	stored, err := codec.Decode[storedServer](append([]byte{codec.Version}, data...))
	*s = Server(stored.entry)
	switch {
	case stored.Parted:
		s.Standing = Parted
	case stored.Limping:
		s.Standing = Limping
	case stored.Unanswered:
		s.Standing = Unanswered
	case stored.Unfit:
		s.Standing = Unfit
	case stored.Steady:
		s.Standing = Steady
	}
	switch {
	case !stored.Silent:
	case stored.NeverAnswered && !s.ProbesWork:
		s.Ends = NeverAnswered
	case stored.Few:
		s.Ends = FewSilent
	default:
		s.Ends = ManySilent
	}
	return err
}
