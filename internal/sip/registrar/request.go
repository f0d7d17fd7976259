package registrar

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"strconv"
	"strings"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/sip"
	"stayline/internal/sip/auth"
)

// The limits of a registration.
const (
	MaxInterval = time.Hour
	MaxBindings = 32  // For one extension.
	maxText     = 512 // Of a contact's URI and of a Call-ID.
	maxAgent    = 64
)

// request is a REGISTER, reduced to what is needed while it waits for the store.
type request struct {
	sip.Replier
	transaction
	path     string
	contacts []asked
	wildcard bool // Remove every binding.
	outbound bool // The phone supports RFC 5626.
	// pushProvider is the push service that it names, if the tenant has a webhook.
	pushProvider string
}

// transaction is what a request shares with its retransmissions.
type transaction struct {
	flow   sip.Flow
	callID string
	cseq   uint32
}

func transactionOf(message *sipgo.Request, flow sip.Flow) transaction {
	return transaction{flow, message.CallID().Value(), message.CSeq().SeqNo}
}

// asked is one contact of a request. An Interval of 0 removes it.
type asked struct {
	Binding
	echo string // Its parameters that the response repeats.
}

// refusal is an answer other than 200.
type refusal struct {
	code    int
	reason  string
	headers []sipgo.Header
}

func readRequest(now time.Time, message *sipgo.Request, flow sip.Flow, who auth.Caller, sign Sign) (*request, *refusal) {
	req := &request{path: pathOf(who.Tenant, who.Extension), transaction: transactionOf(message, flow)}
	for _, option := range sip.Options(message, "Require") {
		if option != "outbound" {
			return req, &refusal{sipgo.StatusBadExtension, "Bad Extension", []sipgo.Header{sipgo.NewHeader("Unsupported", option)}}
		}
	}
	contacts := sip.Contacts(&message.MessageData)
	if len(contacts) > MaxBindings {
		return req, tooManyDevices
	}
	for _, contact := range contacts {
		interval := min(time.Duration(sip.Expires(message, contact, uint32(MaxInterval/time.Second)))*time.Second, MaxInterval)
		if contact.Address.Wildcard {
			if req.wildcard = true; len(contacts) > 1 || interval != 0 {
				return req, &refusal{code: sipgo.StatusBadRequest, reason: "Wildcard Needs Expires 0 And No Other Contact"}
			}
			break
		}
		one := readContact(contact, flow)
		if len(one.URI) > maxText || len(req.callID) > maxText || len(one.echo) > maxText {
			return req, &refusal{code: sipgo.StatusBadRequest, reason: "Contact Or Call-ID Too Long"}
		}
		one.Tenant, one.Extension, one.Credential, one.Interval = who.Tenant, who.Extension, who.Credential, interval
		one.CallID, one.CSeq, one.StoredAt = req.callID, req.cseq, now
		one.UserAgent, one.SentBy, one.Both = sign.Agent, sign.SentBy, sign.Both
		one.NAT = one.NAT || sign.Both || !isSource(message.Via().Host, message.Via().Port, flow)
		req.contacts = append(req.contacts, one)
		req.outbound = req.outbound || one.RegID != "" && sip.HasOption(message, "Supported", "outbound")
	}
	return req, nil
}

var tooManyDevices = &refusal{code: sipgo.StatusForbidden, reason: "Too Many Devices"}

func readContact(contact *sipgo.ContactHeader, flow sip.Flow) asked {
	uri := contact.Address
	uri.Headers = nil // They have no place in a Request-URI (RFC 3261 §19.1.1).
	one := asked{Binding: Binding{URI: uri.String(), Flow: flow, NAT: !isSource(uri.Host, uri.Port, flow)}}
	instance := contact.Params.GetOr("+sip.instance", "")
	if instance != "" {
		one.echo = ";+sip.instance=" + instance
		if one.RegID = contact.Params.GetOr("reg-id", ""); one.RegID != "" {
			one.echo += ";reg-id=" + one.RegID
		}
	}
	one.Device = shortHash(cmp.Or(strings.ToLower(instance), one.URI))
	one.ID = one.Device
	if one.RegID != "" {
		one.ID = shortHash(one.Device + one.RegID)
	}
	return one
}

func isSource(host string, port int, flow sip.Flow) bool {
	return sip.AddressOf(host) == flow.Remote.Addr() && cmp.Or(port, int(flow.Transport.DefaultPort())) == int(flow.Remote.Port())
}

func shortHash(text string) string {
	sum := sha256.Sum256([]byte(text))
	return hex.EncodeToString(sum[:8])
}

func contactHeader(uri, params string, expires time.Duration) sipgo.Header {
	return sipgo.NewHeader("Contact", "<"+uri+">;expires="+seconds(expires)+params)
}

func seconds(d time.Duration) string { return strconv.Itoa(int(d / time.Second)) }
