package sip

import (
	"bytes"
	"strconv"

	sipgo "github.com/emiago/sipgo/sip"
)

// Transaction is what a request shares with its responses.
type Transaction struct {
	CallID string
	Seq    uint32
	Method sipgo.RequestMethod
}

// Label is all that a transport knows of a message. That of a keep-alive is zero.
type Label struct {
	Transaction
	Status   int // 0 for a request.
	InDialog bool
}

// Requests reports whether the message is a request with the given method.
func (l Label) Requests(method sipgo.RequestMethod) bool { return l.Status == 0 && l.Method == method }

// Answers reports whether the message responds to a request with the given method.
func (l Label) Answers(method sipgo.RequestMethod) bool { return l.Status != 0 && l.Method == method }

// OpensCall reports whether the message is a first INVITE.
func (l Label) OpensCall() bool { return l.Requests(sipgo.INVITE) && !l.InDialog }

// LabelOf returns the label of a message that has been received.
func LabelOf(message sipgo.Message) Label {
	label := Label{Transaction{message.CallID().Value(), message.CSeq().SeqNo, message.CSeq().MethodName}, 0, message.To().Params.Has("tag")}
	if response, is := message.(*sipgo.Response); is {
		label.Status = response.StatusCode
	}
	return label
}

// Label reads the first line and three headers, as this program writes them. It never looks at a body.
func (p Packet) Label() (label Label) {
	line, rest, _ := bytes.Cut(p.Data, []byte(crlf))
	if first, second, _ := bytes.Cut(line, []byte(" ")); string(first) == "SIP/2.0" {
		label.Status, _ = strconv.Atoi(string(second[:min(len(second), 3)]))
	} else {
		label.Method = sipgo.RequestMethod(first)
	}
	for len(line) > 0 {
		line, rest, _ = bytes.Cut(rest, []byte(crlf))
		switch name, value, _ := bytes.Cut(line, []byte(": ")); string(name) {
		case "Call-ID":
			label.CallID = string(value)
		case "CSeq":
			number, method, _ := bytes.Cut(value, []byte(" "))
			seq, _ := strconv.ParseUint(string(number), 10, 32)
			label.Seq, label.Method = uint32(seq), sipgo.RequestMethod(method)
		case "To":
			label.InDialog = bytes.Contains(value[bytes.LastIndexByte(value, '>')+1:], []byte(";tag="))
		}
	}
	return label
}
