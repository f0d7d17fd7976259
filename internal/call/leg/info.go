package leg

import (
	"slices"
	"strconv"
	"strings"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/media"
	"stayline/internal/sip"
	"stayline/internal/sip/txn"
)

const (
	maxInfo              = 512
	statusBadInfoPackage = 469 // RFC 6086 §11.6.
	// keyEvents are the keys in the order of their events (RFC 4733 §3.2). Some phones send * and # by those numbers.
	keyEvents = "0123456789*#ABCD"
	// maxSkipped tells a CSeq that has overtaken others from that of a phone which counts all its dialogs' requests together.
	maxSkipped = 16
)

// informed gives DTMF to the call. An INFO that asks for anything else is refused, so that its sender does not believe it done.
func (s Inbox) informed(req *sipgo.Request, server txn.Server, at time.Time) Reply {
	kind, _ := ContentType(&req.MessageData)
	digits := (kind == "application/dtmf-relay" || kind == "application/dtmf") && len(req.Body()) <= maxInfo
	switch on, isRecordKey := recordKey(req); {
	case sip.Value(req, "Require") != "":
		return Reply{Status: sipgo.StatusBadExtension, Fields: txn.Fields("").With("Unsupported", sip.Value(req, "Require"))}
	case isRecordKey && s.Call.RecordKey(s.Leg, on):
	case slices.ContainsFunc(req.Headers(), isOrder):
		return Reply{Status: sipgo.StatusNotImplemented}
	case !digits && sip.Value(req, "Info-Package") != "":
		return Reply{Status: statusBadInfoPackage, Fields: "Recv-Info:\r\n"}
	case len(req.Body()) == 0: // A keep-alive.
	case !digits:
		return Reply{Status: sipgo.StatusUnsupportedMediaType, Fields: txn.Fields("").With("Accept", "application/dtmf-relay, application/dtmf")}
	default:
		return s.Call.Keyed(s.Leg, Keypress{txn.Content{Type: kind, Body: req.Body()}, server, at, s.skipped, false})
	}
	return Reply{Status: sipgo.StatusOK}
}

// Keypress is an INFO with DTMF.
type Keypress struct {
	content txn.Content
	server  txn.Server
	at      time.Time
	skipped bool
	secret  bool
}

// Read returns the key, after a media.Gap if an earlier one may have been lost, and the reply of a call that takes it itself.
func (k Keypress) Read() (keys string, reply Reply) {
	signal := strings.TrimSpace(string(k.content.Body))
	for line := range strings.Lines(signal) {
		if name, value, found := strings.Cut(line, "="); found && strings.EqualFold(strings.TrimSpace(name), "signal") {
			signal = strings.TrimSpace(value)
		}
	}
	if event, err := strconv.ParseUint(signal, 10, 4); err == nil {
		signal = keyEvents[event : event+1]
	}
	if signal = strings.ToUpper(signal); len(signal) == 1 && strings.Contains(keyEvents, signal) {
		keys = signal
	}
	if k.skipped {
		keys = string(media.Gap) + keys
	}
	return keys, Reply{Status: sipgo.StatusOK}
}

// PassOn queues the end's digit for another leg, which is nil if there is none. It is sent once the call has saved that it
// took the request: an heir may be given that again, and a digit sent twice is worse than one lost. Its answer is then
// Owed, and the Reply is zero.
func (s Side) PassOn(k Keypress, to *Leg) Reply {
	switch {
	case to == nil || to.RemoteTag == "":
		return Reply{Status: sipgo.StatusInternalServerError}
	case to.Queue.Full():
		return Reply{Status: sipgo.StatusInternalServerError, Fields: txn.Fields("").With("Retry-After", "1")}
	}
	to.Queue.Add(sipgo.INFO, k.content)
	passed := to.Queue[len(to.Queue)-1]
	if passed.From = (sender{s.LocalTag, k.server.Seq}); k.secret {
		passed.secret, passed.Content.Body = k.content.Body, []byte(unstoredBody)
	}
	s.Replies.Owed = append(s.Replies.Owed, &owed{Server: k.server, At: k.at})
	s.Note(Decided)
	return Reply{}
}

// isOrder recognises the headers by which a phone's keys ask for recording, a client code or another service.
func isOrder(h sipgo.Header) bool {
	name := strings.ToLower(h.Name())
	return strings.Contains(name, "record") && name != "record-route" || slices.Contains([]string{"x-clientcode", "event", "action", "x-action"}, name)
}
