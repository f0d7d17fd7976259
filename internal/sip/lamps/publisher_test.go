package lamps

import (
	"strconv"
	"testing"

	"stayline/internal/base/codec"
	"stayline/internal/base/ident"
	"stayline/internal/base/loop/looptest"
)

func TestNewsOfRingingGroupsComesInSmallMessages(t *testing.T) {
	const calls, members = 30, 100
	told := 0
	p := newPublisher(looptest.New(), func(_ ident.Incarnation, m Message) {
		if told += len(m.News.Calls); len(codec.Encode(m)) > 2*fullNews {
			t.Errorf("a message has %d bytes", len(codec.Encode(m)))
		}
	})
	for i := range calls {
		call := Call{ID: ident.CallID(strconv.Itoa(i))}
		for n := range members {
			call.Dialogs = append(call.Dialogs, Dialog{
				Phone: Phone{"acme", strconv.Itoa(n)}, Tag: "0123456789abcdef0123456789abcdef", Early: true, Incoming: true, CallID: "0123456789abcdef01234567", Caller: "sip:+14155550123@acme.test",
			})
		}
		p.show(call)
	}
	if p.watch(2, watch{Session: 1, Tenants: []string{"acme"}}); told != calls {
		t.Errorf("it told of %d calls", told)
	}
}
