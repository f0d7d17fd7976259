package mailbox

import (
	"crypto/sha256"
	"crypto/subtle"
	"time"

	"stayline/internal/ledger/notes"
)

const (
	// MaxGuesses wrong PINs in a row lock a mailbox, however many calls they come in.
	MaxGuesses = 5
	// The lock doubles with each further wrong guess.
	firstLock   = 5 * time.Minute
	longestLock = 24 * time.Hour
)

// Provisioned is the PIN that the directory has for a mailbox.
type Provisioned struct {
	PIN string
	// Resets tells it from an earlier one with the same digits.
	Resets uint32
}

// ProvisionedAs returns what the mailbox's present PIN in the directory stands for.
func (b Box) ProvisionedAs(dir Directory, pin string) Provisioned {
	_, resets := dir.MailboxChanges(b.Tenant.Name, b.Extension)
	return Provisioned{pin, resets}
}

// PIN is one that was set by phone.
type PIN struct {
	Hash []byte `cbor:"1,keyasint"`
	// Over is the hash of the provisioned PIN that it replaced. It lapses for good once that changes, which is how an operator resets it.
	Over []byte `cbor:"2,keyasint"`
}

// Guesses are the wrong PINs since the last right one.
type Guesses struct {
	Wrong int       `cbor:"1,keyasint"`
	Last  time.Time `cbor:"2,keyasint"`
	// Over is as in PIN, so a reset also unlocks.
	Over []byte `cbor:"3,keyasint"`
}

// Verdict is what becomes of a guess.
type Verdict uint8

// The verdicts.
const (
	Wrong Verdict = iota
	Right
	Locked // The guess was not looked at.
)

func (b Box) hash(pin string) []byte {
	sum := sha256.Sum256([]byte(b.key(pin)))
	return sum[:sha256.Size/2]
}

func (b Box) over(p Provisioned) []byte { return b.hash(counted(p.PIN, p.Resets)) }

// current reports whether something that was stored over a provisioned PIN still counts.
func (b Box) current(over []byte, provisioned Provisioned) bool {
	return subtle.ConstantTimeCompare(over, b.over(provisioned)) == 1
}

func (s State) wrong(provisioned Provisioned) int {
	if s.Guesses == nil || !s.Box.current(s.Guesses.Over, provisioned) {
		return 0
	}
	return s.Guesses.Wrong
}

// LockedUntil returns when the mailbox takes a guess again, which may be past.
func (s State) LockedUntil(provisioned Provisioned) time.Time {
	beyond := s.wrong(provisioned) - MaxGuesses
	if beyond < 0 {
		return time.Time{}
	}
	return s.Guesses.Last.Add(min(firstLock<<min(beyond, 16), longestLock))
}

// Guess checks a PIN. The caller may learn the verdict only once the transaction is done. If it fails, another call has
// guessed meanwhile: read the state again, and repeat. No guess is right for a mailbox without a PIN.
func (s State) Guess(entered string, provisioned Provisioned, now time.Time) (verdict Verdict, txn notes.Txn) {
	want := s.Box.hash(provisioned.PIN)
	if s.PIN != nil && s.Box.current(s.PIN.Over, provisioned) {
		want = s.PIN.Hash
	}
	next := &Guesses{s.wrong(provisioned) + 1, now, s.Box.over(provisioned)}
	switch {
	case now.Before(s.LockedUntil(provisioned)):
		verdict, next = Locked, s.Guesses
	case entered != "" && subtle.ConstantTimeCompare(want, s.Box.hash(entered)) == 1:
		verdict, next = Right, nil
	}
	swap(&txn, s.Box.key(guessesPart), s.Guesses, next)
	return verdict, txn
}

// SetPIN replaces the provisioned PIN, for as long as that stays the same.
func (b Box) SetPIN(pin string, provisioned Provisioned) notes.Txn {
	return notes.Txn{Put: []notes.Note{{Key: b.key(pinPart), Value: encode(&PIN{b.hash(pin), b.over(provisioned)})}}}
}

// ResetPIN goes back to the provisioned PIN, and unlocks the mailbox.
func (b Box) ResetPIN() notes.Txn {
	return notes.Txn{Put: []notes.Note{{Key: b.key(pinPart)}, {Key: b.key(guessesPart)}}}
}
