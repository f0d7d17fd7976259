package leg

import (
	"slices"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/sip/dialog"
	"stayline/internal/sip/sdp"
)

// A proxy beyond a leg may fork our first INVITE. Each fork is an early dialog with its own answer and its own
// reliable responses (RFC 3261 §12.1.2, RFC 3262 §4). The leg follows the last that gave an answer, and keeps the
// others aside, since any of them may give the 200 and need not repeat its answer there.

// maxForks bounds those kept aside. The oldest is forgotten.
const maxForks = 16

type fork struct {
	Dialog    dialog.Dialog   `cbor:"1,keyasint"`
	Local     sdp.Description `cbor:"2,keyasint,omitzero"`
	Remote    sdp.Description `cbor:"3,keyasint,omitzero"`
	Version   uint32          `cbor:"4,keyasint,omitempty"` // Of Local.
	Forbidden bool            `cbor:"5,keyasint,omitempty"`
	RSeq      uint32          `cbor:"6,keyasint,omitempty"`
}

// establish follows the dialog of a response to our first INVITE.
func (l *Leg) establish(res *sipgo.Response) {
	if tag := res.To().Params.GetOr("tag", ""); tag != l.RemoteTag && !l.returnToFork(tag) {
		l.setForkAside()
		l.Session.Remote, l.Out.RSeq, l.NextRemote = sdp.Description{}, 0, 0
	}
	l.Establish(res)
}

// returnToFork reports whether the tag is of a fork that was kept aside, and if so follows that.
func (l *Leg) returnToFork(tag string) bool {
	if l.Out == nil {
		return false
	}
	i := slices.IndexFunc(l.Out.Forks, func(f fork) bool { return f.Dialog.RemoteTag == tag })
	if i < 0 {
		return false
	}
	f := l.Out.Forks[i]
	l.Out.Forks = slices.Delete(l.Out.Forks, i, i+1)
	l.setForkAside()
	f.Dialog.Seq = l.Seq // One count serves all forks, so that no two requests share a branch.
	l.Dialog, l.Session.Remote, l.Audio.Forbidden, l.Out.RSeq = f.Dialog, f.Remote, f.Forbidden, f.RSeq
	if f.Remote.Known() {
		l.Session.Local, l.Session.Origin.Version = f.Local, f.Version
	}
	return true
}

// keepEarlyMedia follows a provisional response. A fork that has no audio, or has ended (RFC 6228), gives way to the
// latest that has some.
func (l *Leg) keepEarlyMedia(res *sipgo.Response) {
	const earlyDialogTerminated = 199
	if l.State != Ringing || l.Out == nil {
		return
	}
	if res.StatusCode == earlyDialogTerminated {
		l.Session.Remote = sdp.Description{}
	}
	for _, f := range slices.Backward(l.Out.Forks) {
		if !l.Session.Remote.Known() && f.Remote.Known() {
			l.returnToFork(f.Dialog.RemoteTag)
			return
		}
	}
}

func (l *Leg) setForkAside() {
	if l.RemoteTag == "" {
		return
	}
	for _, r := range l.Queue {
		if r.Fork == nil && r.Method != sipgo.CANCEL {
			r.Fork = new(l.Dialog)
		}
	}
	aside := fork{l.Dialog, l.Session.Local, l.Session.Remote, l.Session.Origin.Version, l.Audio.Forbidden, l.Out.RSeq}
	l.Out.Forks, l.Replies.Kept = append(l.Out.Forks[max(0, len(l.Out.Forks)-maxForks+1):], aside), nil
}
