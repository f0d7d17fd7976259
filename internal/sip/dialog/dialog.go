// Package dialog holds a SIP dialog (RFC 3261 §12) as plain data, which is all that another server needs in
// order to resume it.
package dialog

import (
	"cmp"
	"hash/crc32"
	"net/netip"
	"slices"
	"strconv"
	"strings"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/sip"
	"stayline/internal/sip/txn"
)

// Dialog is our side of one dialog. Local and Remote stay as they are whoever sends a request.
type Dialog struct {
	CallID    string `cbor:"1,keyasint"`
	LocalTag  string `cbor:"2,keyasint"`
	RemoteTag string `cbor:"3,keyasint,omitempty"`
	// Local and Remote are From or To without its tag.
	Local  string `cbor:"4,keyasint"`
	Remote string `cbor:"5,keyasint"`
	Target string `cbor:"6,keyasint"`
	// Routes are URIs, nearest hop first.
	Routes []string `cbor:"7,keyasint,omitempty"`
	// RouteParams has what followed each in the end's INVITE, if any had parameters there.
	RouteParams []string `cbor:"12,keyasint,omitempty" level:"3"`
	// Seq is the CSeq of our last request.
	Seq uint32 `cbor:"8,keyasint"`
	// NextRemote is the lowest CSeq that a new request from the end may have (§12.2.2).
	NextRemote uint32 `cbor:"9,keyasint,omitempty"`
	// Ours says that we made the Call-ID, which sets the wait after a 491 (§14.1).
	Ours bool `cbor:"10,keyasint,omitempty"`
	// Secure says that the end's INVITE was for a sips: URI.
	Secure bool `cbor:"11,keyasint,omitempty"`
}

// Accept returns the dialog that answering an INVITE makes (§12.1.1).
func Accept(invite *sipgo.Request, tag string) Dialog {
	from, to := invite.From(), invite.To()
	d := Dialog{
		CallID: invite.CallID().Value(), LocalTag: tag, RemoteTag: from.Params.GetOr("tag", ""),
		Local: enclosed(&to.Address), Remote: enclosed(&from.Address),
		Target: text(&from.Address), NextRemote: invite.CSeq().SeqNo + 1,
		Secure: invite.Recipient.IsEncrypted(),
	}
	d.Routes, d.RouteParams = recordRoutes(invite.Headers())
	d.Refresh(&invite.MessageData)
	return d
}

func text(uri *sipgo.Uri) string { return string(sip.AppendURI(make([]byte, 0, 128), uri)) }

func enclosed(uri *sipgo.Uri) string {
	return string(append(sip.AppendURI(append(make([]byte, 0, 128), '<'), uri), '>'))
}

// Answered returns the dialog of a response to an INVITE of ours that we no longer know.
func Answered(res *sipgo.Response) Dialog {
	from, to := res.From(), res.To()
	d := Dialog{
		CallID: res.CallID().Value(), LocalTag: from.Params.GetOr("tag", ""), Seq: res.CSeq().SeqNo,
		Local: enclosed(&from.Address), Remote: enclosed(&to.Address), Target: text(&to.Address),
	}
	d.Establish(res)
	return d
}

// Establish takes the end's side from a response to our first INVITE (§12.1.2, §13.2.2.4).
func (d *Dialog) Establish(res *sipgo.Response) {
	d.RemoteTag = res.To().Params.GetOr("tag", "")
	d.Routes, _ = recordRoutes(res.Headers())
	slices.Reverse(d.Routes)
	d.Refresh(&res.MessageData)
}

// Refresh takes a new target from the Contact of a re-INVITE, an UPDATE or their 2xx, if it has one.
func (d *Dialog) Refresh(m *sipgo.MessageData) {
	if contact := m.Contact(); contact != nil && !contact.Address.Wildcard {
		uri := contact.Address
		uri.Headers = nil
		d.Target = text(&uri)
	}
}

func recordRoutes(headers []sipgo.Header) (routes, params []string) {
	for _, header := range headers {
		if route, ok := header.(*sipgo.RecordRouteHeader); ok {
			routes = append(routes, text(&route.Address))
		} else if header.Name() == "Record-Route" {
			uri, rest, _ := strings.Cut(strings.TrimPrefix(header.Value(), "<"), ">")
			params = append(append(params, make([]string, len(routes)-len(params))...), rest)
			routes = append(routes, uri)
		}
	}
	return routes, params
}

// RecordRoute returns the lines that a response to the end's first INVITE repeats.
func (d *Dialog) RecordRoute() txn.Fields {
	return routeFields("Record-Route", d.Routes, d.RouteParams...)
}

func routeFields(name string, routes []string, params ...string) (fields txn.Fields) {
	for i, route := range routes {
		if route = "<" + route + ">"; i < len(params) {
			route += params[i]
		}
		fields = fields.With(name, route)
	}
	return fields
}

// Hop is where §12.2.1.1 sends a dialog's requests.
type Hop struct {
	// Host is a name or an address, as in a URI; empty if the URI has neither.
	Host string
	Port int
	// Transport is the one that the URI asks for, if any.
	Transport string
}

// NextHop reads the first route or, without one, the target (RFC 3263 §4).
func (d *Dialog) NextHop() Hop {
	uri := parseURI(d.hop())
	maddr, _ := sip.Param(&uri, "maddr")
	hop := Hop{Host: cmp.Or(maddr, uri.Host), Port: uri.Port}
	if hop.Transport, _ = sip.Param(&uri, "transport"); uri.IsEncrypted() {
		hop.Transport = "tls"
	}
	ip := sip.AddressOf(hop.Host)
	if strings.Contains(hop.Host, ":") && !ip.IsValid() || !strings.HasPrefix(strings.ToLower(uri.Scheme), "sip") {
		return Hop{}
	}
	if ip.IsValid() {
		hop.Host = sip.HostOf(ip)
	}
	return hop
}

// Secure reports whether the hop asks for TLS.
func (h Hop) Secure() bool { return sip.ParseTransport(h.Transport).Secure() }

// Address returns the host, as it is reached by that transport.
func (h Hop) Address(transport sip.Transport) sip.Host { return sip.HostAt(h.Host, h.Port, transport) }

func (d *Dialog) hop() string {
	if len(d.Routes) > 0 {
		return d.Routes[0]
	}
	return d.Target
}

// parseURI reads a URI that the parser has already accepted once.
func parseURI(text string) (uri sipgo.Uri) {
	_ = sip.ParseURI(text, &uri)
	return uri
}

// LocalUser returns the user under which the end knows us.
func (d *Dialog) LocalUser() string {
	return sip.User(parseURI(strings.TrimSuffix(d.Local[strings.LastIndexByte(d.Local, '<')+1:], ">")))
}

// Next takes the CSeq of a new request.
func (d *Dialog) Next() uint32 {
	d.Seq++
	return d.Seq
}

// Origin is how an end sees us.
type Origin struct {
	Transport sip.Transport
	Address   netip.AddrPort
	// Name, if set, stands for the IP address in a Contact.
	Name string
}

// Contact returns the value of our Contact header. It is a sips: URI if the end uses those (§8.1.1.8, §12.1.1).
func (d *Dialog) Contact(o Origin) string {
	host := o.Address.String()
	if o.Name != "" {
		host = o.Name + host[strings.LastIndexByte(host, ':'):]
	}
	switch {
	case o.Transport == sip.UDP:
		return "<sip:call@" + host + ">"
	case o.Transport.Secure() && (d.Secure || strings.HasPrefix(d.hop(), "sips:")):
		return "<sips:call@" + host + ">"
	case o.Transport == sip.WSS && !strings.EqualFold(d.NextHop().Transport, "wss"): // RFC 7118 §5.2 has only ws, but an end that writes wss takes ws for plain.
		return "<sip:call@" + host + ";transport=ws>"
	}
	return "<sip:call@" + host + ";transport=" + strings.ToLower(o.Transport.String()) + ">"
}

// Request is one of our requests. Its branch follows from our tag and its CSeq, so a new owner can repeat
// or cancel it.
type Request struct {
	Method sipgo.RequestMethod
	Seq    uint32
	// OwnBranch is for a request whose CSeq another may have: the ACK of a 2xx, which does not share its INVITE's
	// transaction (§17.1.1.3), and whatever goes to one of several forks (§8.1.1.7).
	OwnBranch   bool
	MaxForwards int // 70, if 0.
	txn.Content
}

// URI returns the Request-URI of our requests.
func (d *Dialog) URI() string {
	uri, _ := d.route()
	return uri
}

func (d *Dialog) route() (uri string, routes []string) {
	if len(d.Routes) == 0 {
		return d.Target, nil
	}
	if _, loose := sip.Param(new(parseURI(d.Routes[0])), "lr"); !loose {
		return d.Routes[0], append(slices.Clone(d.Routes[1:]), d.Target)
	}
	return d.Target, d.Routes
}

// Write returns a request in the dialog (§12.2.1.1).
func (d *Dialog) Write(origin Origin, r Request) []byte {
	uri, routes := d.route()
	head := sip.Append(make([]byte, 0, 1024), string(r.Method), " ", uri, " SIP/2.0\r\nVia: SIP/2.0/", origin.Transport.String(), " ")
	head = sip.Append(origin.Address.AppendTo(head), ";branch=", sipgo.RFC3261BranchMagicCookie, d.LocalTag)
	if head = sip.AppendNumber(head, ".", r.Seq); r.OwnBranch {
		head = strconv.AppendUint(append(head, '.', r.Method[0]), uint64(crc32.ChecksumIEEE([]byte(d.RemoteTag))), 36)
	}
	head = sip.AppendNumber(head, ";rport\r\nMax-Forwards: ", cmp.Or(max(r.MaxForwards, 0), 70))
	if head = sip.Append(head, "\r\nFrom: ", d.Local, ";tag=", d.LocalTag, "\r\nTo: ", d.Remote); d.RemoteTag != "" {
		head = sip.Append(head, ";tag=", d.RemoteTag)
	}
	head = sip.AppendNumber(sip.Append(head, "\r\nCall-ID: ", d.CallID), "\r\nCSeq: ", r.Seq)
	return r.After(sip.Append(head, " ", string(r.Method), "\r\n", string(routeFields("Route", routes))))
}
