package liveness

import (
	"hash/crc32"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/sip/txn"
)

// An heir must know for how long an end had been there, and a save for each sign would cost too much. So a stored end says that
// its signs go on, and its owner saves the call once the last is ProofAge old. The owner's heartbeat then vouches for all its
// ends but those: each was there ProofAge before it.

// ProofAge is the most by which an heir's proof of an end is older than its owner's loss, unless the owner had no newer one.
const ProofAge = 30 * time.Second

// Renewal says which kind of sign is under ProofAge old.
type Renewal uint8

// The values are stored.
const (
	NotRenewed Renewal = iota
	RenewedByEcho
	RenewedByProof
)

// renewalDue returns when a kind of sign will be too old.
func (e *Evidence) renewalDue(kind Renewal) time.Time {
	last := e.Seen
	if by, _ := e.stack.trusted(); kind == RenewedByEcho && !e.EchoesAny(by) {
		raise(&last, e.stack[by].At)
	}
	return last.Add(ProofAge)
}

// PutOffRenewal is for each step in which the store cannot keep a Renewal. Once it can, that costs every call a save. So each
// call waits for a time that follows from its id.
func (w *Watch) PutOffRenewal(call ident.CallID, now time.Time) {
	const spread = 45 * time.Second
	w.renewsFrom = now.Add(time.Second + time.Duration(crc32.ChecksumIEEE([]byte(call)))*time.Millisecond%spread)
}

// renew decides what an heir may rely on. An end that is Unwatched has each of its few signs saved.
func (w *Watch) renew(now time.Time) {
	switch {
	case now.Before(w.renewsFrom) || !w.Confirmed() || w.inquiry != nil || w.Silence == Unwatched || txn.Due(w.renewalDue(RenewedByEcho), now):
		w.Renewal = NotRenewed
	case w.Silence == NotSilent && (!w.audio.unheard() || w.stack.last().IsZero()) && !txn.Due(w.renewalDue(RenewedByProof), now):
		w.Renewal = RenewedByProof
	default:
		w.Renewal = RenewedByEcho
	}
}

func (w *Watch) renewalDeadline() time.Time {
	if w.Renewal == NotRenewed {
		return time.Time{}
	}
	return w.renewalDue(w.Renewal)
}

// inheritSigns takes the word of an owner that last worked at the given time.
func (w *Watch) inheritSigns(lastAlive time.Time) {
	lost := w.lost()
	switch until := txn.Earliest(lastAlive, lost.at, w.ToldAt); {
	case w.Silence == Pulsed && (lost.at.IsZero() || lost.presumed): // A missed pulse is saved at once. The middle halves the error.
		raise(&w.Seen, until.Add(-probeOften/2))
	case w.Renewal == RenewedByProof:
		raise(&w.Seen, until.Add(-ProofAge))
	case w.Renewal == RenewedByEcho:
		by, _ := w.stack.trusted()
		raise(&w.stack[by].At, until.Add(-ProofAge))
	}
}
