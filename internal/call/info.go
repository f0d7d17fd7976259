package call

import (
	"slices"
	"strings"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/sip/txn"
)

const (
	maxInfo              = 512
	statusBadInfoPackage = 469 // RFC 6086 §11.6.
)

// informed passes DTMF on to the peer. It is not saved: a digit sent twice is worse than one lost. An INFO that
// asks for anything else is refused, so that its sender does not believe it done.
func (s *step) informed(l *leg, req *sipgo.Request) reply {
	kind, _ := contentType(&req.MessageData)
	digits := (kind == "application/dtmf-relay" || kind == "application/dtmf") && len(req.Body()) <= maxInfo
	switch peer := s.peer(l); {
	case header(req, "Require") != "":
		return reply{Status: sipgo.StatusBadExtension, Fields: txn.Fields("").With("Unsupported", header(req, "Require"))}
	case slices.ContainsFunc(req.Headers(), isOrder):
		return reply{Status: sipgo.StatusNotImplemented}
	case !digits && header(req, "Info-Package") != "":
		return reply{Status: statusBadInfoPackage, Fields: "Recv-Info:\r\n"}
	case len(req.Body()) == 0: // A keep-alive.
	case !digits:
		return reply{Status: sipgo.StatusUnsupportedMediaType, Fields: txn.Fields("").With("Accept", "application/dtmf-relay, application/dtmf")}
	case peer == nil || peer.RemoteTag == "":
	case len(peer.Queue) >= maxQueued:
		return reply{Status: sipgo.StatusInternalServerError, Fields: txn.Fields("").With("Retry-After", "1")}
	default:
		peer.enqueue(sipgo.INFO, txn.Content{Type: kind, Body: req.Body()})
	}
	return reply{Status: sipgo.StatusOK}
}

// isOrder recognises the headers by which a phone's keys ask for recording, a client code or another service.
func isOrder(h sipgo.Header) bool {
	name := strings.ToLower(h.Name())
	return strings.Contains(name, "record") && name != "record-route" || slices.Contains([]string{"x-clientcode", "event", "action", "x-action"}, name)
}
