package media

// Seam is the last packet that an anchor's holder heard of an end, or the first that the next one did.
type Seam struct {
	SSRC      uint32 `cbor:"1,keyasint,omitempty" level:"3"`
	Sequence  uint16 `cbor:"2,keyasint,omitempty" level:"3"`
	Timestamp uint32 `cbor:"3,keyasint,omitempty" level:"3"`
	// Step is how far its timestamp may be from its neighbour's. A longer pause in speech could hide a key that had another SSRC.
	Step uint32 `cbor:"4,keyasint,omitempty" level:"3"`
}

// Follows reports whether the end sent nothing between the two packets. Either may be nil.
func (s *Seam) Follows(last *Seam) bool {
	return s != nil && last != nil && s.SSRC == last.SSRC && s.Sequence == last.Sequence+1 && s.Timestamp-last.Timestamp <= max(s.Step, last.Step)
}

// Hides reports whether enough packets for a press are missing between the two. The last may be nil.
func (s *Seam) Hides(last *Seam) bool {
	return last != nil && s.SSRC == last.SSRC && int16(s.Sequence-last.Sequence) > PressPackets
}

// PressPackets is the fewest packets of a press, whose end is sent three times (RFC 4733 §2.5.1.4).
const PressPackets = 3
