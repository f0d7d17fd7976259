package lamps

import "testing"

func TestALampShowsAMobileThatIsBeingWoken(t *testing.T) {
	phone := Phone{Tenant: "acme", Extension: "100"}
	waking := Dialog{Phone: phone, Tag: "waking", Early: true, Incoming: true}
	invited := Dialog{Phone: phone, Tag: "invited", Early: true, Incoming: true, CallID: "c"}
	b := &board{byPhone: map[Phone][]*entry{phone: {{Call: Call{Dialogs: []Dialog{waking, invited}}}}}}
	if shown := b.dialogs(phone); len(shown) != 1 || shown[0] != waking {
		t.Errorf("it shows %+v", shown)
	}
}
