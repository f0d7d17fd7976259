package lamps

import (
	"cmp"
	"errors"
	"fmt"
	"html"
	"regexp"
	"strings"
)

// The event packages, and the types of their documents.
const (
	dialogEvent  = "dialog"
	summaryEvent = "message-summary"
	dialogType   = "application/dialog-info+xml"
	summaryType  = "application/simple-message-summary"

	// Events is the value of Allow-Events.
	Events = dialogEvent + ", " + summaryEvent
	// PickupCode, followed by an extension, picks up the call that rings there.
	PickupCode = "**"
)

// maxDialogs keeps a document within one unfragmented datagram, or nearly.
const maxDialogs = 3

// compareDialogs puts those that ring first, since many phones read only the first.
func compareDialogs(a, b Dialog) int {
	if a.rings() != b.rings() {
		if a.rings() {
			return -1
		}
		return 1
	}
	return cmp.Compare(a.Tag, b.Tag)
}

// dialogElements returns the inside of a phone's document (RFC 4235 §4.1). An idle phone has one dialog that has
// ended, since many phones leave a lamp as it is for a document with none.
func dialogElements(extension, domain string, dialogs []Dialog) string {
	if len(dialogs) == 0 {
		return `<dialog id="idle"><state>terminated</state></dialog>`
	}
	var b strings.Builder
	for _, d := range dialogs[:min(len(dialogs), maxDialogs)] {
		state, direction := "confirmed", "initiator"
		if d.Early {
			state = "early"
		}
		if d.Incoming {
			direction = "recipient"
		}
		if !d.rings() || d.CallID == "" { // A mobile that is being woken has no dialog to name yet.
			fmt.Fprintf(&b, `<dialog id="%s" direction="%s"><state>%s</state></dialog>`, d.Tag, direction, state)
			continue
		}
		fmt.Fprintf(&b, `<dialog id="%s" call-id="%s" local-tag="%s" remote-tag="%[1]s" direction="recipient"><state>early</state>`+
			`<remote><identity display="%[4]s">%s</identity><target uri="sip:%s@%s"/></remote></dialog>`,
			d.Tag, escape(d.CallID), escape(d.PhoneTag), escape(d.CallerName), escape(d.Caller), PickupCode+extension, domain)
	}
	return b.String()
}

// escape also replaces what XML cannot hold.
func escape(text string) string {
	return html.EscapeString(strings.Map(func(r rune) rune {
		if r < ' ' || r == 0xfffe || r == 0xffff {
			return -1
		}
		return r
	}, strings.ToValidUTF8(text, "?")))
}

func dialogDocument(extension, domain string, version uint32, elements string) []byte {
	return fmt.Appendf(nil, `<?xml version="1.0"?>`+"\n"+
		`<dialog-info xmlns="urn:ietf:params:xml:ns:dialog-info" version="%d" state="full" entity="sip:%s@%s">%s</dialog-info>`+"\n",
		version, extension, domain, elements)
}

const emptySummary = "Messages-Waiting: no\r\n"

var (
	waitingLine = regexp.MustCompile(`(?im)^Messages-Waiting[ \t]*:[ \t]*(yes|no)\s*$`)
	countLine   = regexp.MustCompile(`(?im)^((?:voice|fax|pager|multimedia|text)-message)[ \t]*:[ \t]*(\d{1,10}/\d{1,10}(?: ?\(\d{1,10}/\d{1,10}\))?)\s*$`)
)

// readSummary keeps the status and the counts of a feature server's document (RFC 3842 §5.2). Its account is an
// address that the phones could not call.
func readSummary(body []byte) (string, error) {
	const kinds = 5
	waiting := waitingLine.FindSubmatch(body)
	if waiting == nil {
		return "", errors.New("no Messages-Waiting line")
	}
	summary := "Messages-Waiting: " + strings.ToLower(string(waiting[1])) + "\r\n"
	for _, count := range countLine.FindAllSubmatch(body, kinds) {
		summary += fmt.Sprintf("%s: %s\r\n", count[1], count[2])
	}
	return summary, nil
}
