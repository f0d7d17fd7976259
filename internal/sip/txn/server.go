package txn

import (
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/sip"
)

// Server is a request that we answer (§17.2), with all that its responses need.
type Server struct {
	Flow sip.Flow `cbor:"1,keyasint"`
	Seq  uint32   `cbor:"2,keyasint"`
	// Echo holds the Via, From, Call-ID and CSeq lines that every response repeats.
	Echo string `cbor:"3,keyasint"`
	To   string `cbor:"4,keyasint"`
	// Status is that of the last response; 0 before the first.
	Status int `cbor:"5,keyasint,omitempty"`
	Timer  `cbor:"6,keyasint,omitzero"`
	// Phrase, if set, takes the place of the status's usual one.
	Phrase string `cbor:"7,keyasint,omitempty" level:"4"`
}

// Accept begins the transaction of a request that came on flow. Responses add tag to a To that has none.
func Accept(req *sipgo.Request, flow sip.Flow, tag string) Server {
	text := sip.AppendVias(make([]byte, 0, 768), req, flow)
	text = sip.AppendHeader(sip.AppendHeader(sip.AppendHeader(text, req.From()), req.CallID()), req.CSeq())
	echoed := len(text)
	if text = sip.AppendValue(text, req.To()); !req.To().Params.Has("tag") {
		text = sip.Append(text, ";tag=", tag)
	}
	both := string(text)
	return Server{Flow: flow, Seq: req.CSeq().SeqNo, Echo: both[:echoed], To: both[echoed:]}
}

// Response writes the response with the transaction's Status.
func (s *Server) Response(content Content) []byte {
	line := StatusLine(s.Status)
	if s.Phrase != "" {
		line = statusLine(s.Status, s.Phrase)
	}
	return content.After(sip.Append(make([]byte, 0, 768), line, "\r\n", s.Echo, "To: ", s.To, "\r\n"))
}

// Final reports whether the final response has been given.
func (s *Server) Final() bool { return s.Status >= sipgo.StatusOK }

// Accepted reports whether the final response was a 2xx.
func (s *Server) Accepted() bool { return s.Status/100 == 2 }

// AwaitAck repeats an INVITE's response until the user has its ACK or PRACK (§13.3.1.4, RFC 3262 §3). Unlike
// §17.2.1 it repeats a refusal over a reliable transport too, for the reason given at Insist.
func (s *Server) AwaitAck(now time.Time) { s.Timer = startTimer(now, true) }

// Tick says what is due.
func (s *Server) Tick(now time.Time) Action { return s.tick(now, T2) }
