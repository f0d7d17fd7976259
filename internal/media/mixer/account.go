package mixer

import (
	"hash/crc32"

	"stayline/internal/media/packet"
)

const (
	// The count of an Account begins at 0, or at inherited if the end has had its seat at another anchor.
	inherited = 1 << 31
	// A sequence number that is outside these bounds starts its stream afresh (RFC 3550 §A.1).
	maxDropout, maxMisorder = 3000, 100
)

// Account is an anchor's count of the packets of speech that its end has sent, whether or not they arrived. By that its mixer
// tells speech that was lost anywhere on the way from silence that the end has suppressed.
type Account struct {
	party, count uint32

	started  bool
	ssrc     uint32
	sequence uint16
}

// NewAccount returns one for a party, whose name stays the same at another anchor. Inherits says that it has had one.
func NewAccount(party string, inherits bool) Account {
	a := Account{party: crc32.ChecksumIEEE([]byte(party)) | 1}
	if inherits {
		a.count = inherited
	}
	return a
}

// Follow takes each of the end's packets, and counts those that it shows to be lost while the end was audible.
// It reports whether the mixer should be sent the Frame first.
func (a *Account) Follow(p packet.RTP, audible, speech bool) (news bool) {
	before, ahead := a.count, int16(p.Sequence()-a.sequence)
	switch same := a.started && p.SSRC() == a.ssrc; {
	case same && ahead <= 0 && ahead > -maxMisorder:
		return false
	case !audible:
	case same && ahead > 0 && ahead <= maxDropout:
		a.count += uint32(ahead - 1)
	case !a.started && a.count == inherited && speech && !p.Marked(): // It is in the middle of a talkspurt.
		a.count += maxDropout
	}
	news = !a.started || a.count != before
	a.started, a.ssrc, a.sequence = true, p.SSRC(), p.Sequence()
	return news
}

// Spoke counts a packet that is for the mixer.
func (a *Account) Spoke() { a.count++ }

// Frame returns one that has the account in place of speech.
func (a *Account) Frame() Frame { return Frame{SSRC: a.party, Timestamp: a.count} }
