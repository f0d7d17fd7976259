package source

import (
	"strings"
	"testing"

	"stayline/internal/provision/directory"
)

func TestFreePBXsRequestForASecretIsNoPassword(t *testing.T) {
	_, said, err := imported(directory.Open(nil), "extension,secret,tech,outboundcid,voicemail_enable\n100,REGEN,pjsip,,no\n", acme)
	if err != nil || !strings.Contains(strings.Join(said, "\n"), "no device can register") {
		t.Errorf("it says %q, %v", said, err)
	}
}

func TestAnExportsNamesAndLongRingsAreRead(t *testing.T) {
	dir, said, err := imported(directory.Open(nil), "extension,secret,tech,outboundcid,name,ringtimer\n100,hush,pjsip,,R&amp;D O&#039;Neil &copy,900\n", acme)
	if err != nil {
		t.Fatal(err)
	}
	if phone, _ := dir.Phone("acme", "100"); phone.Name != "R&D O'Neil &copy" || phone.RingSeconds != 600 || !strings.Contains(strings.Join(said, "\n"), "600 s") {
		t.Errorf("%q rings for %d s: %q", phone.Name, phone.RingSeconds, said)
	}
}

func TestNoImportLiftsAPhonesOwnLimits(t *testing.T) {
	for column, text := range map[string]string{
		"context":              "extension,secret,tech,outboundcid,context\n100,hush,pjsip,,internal-only\n",
		"toll_allow":           "extension,password,domain_uuid,enabled,toll_allow\n100,hush,a,true,local\n",
		"DisableExternalCalls": "Number,AuthID,AuthPassword,OutboundCallerID,DisableExternalCalls\n100,a,hush,,1\n",
		"PinProtect":           "Number,AuthID,AuthPassword,OutboundCallerID,PinProtect\n100,a,hush,,1\n",
	} {
		if _, _, err := imported(directory.Open(nil), text, acme); err == nil || !strings.Contains(err.Error(), "empty its "+column) {
			t.Errorf("%s: %v", column, err)
		}
	}
}

func TestATrimmedFreePBXExportStillGivesItsSecret(t *testing.T) {
	source, err := Phones("p.csv", []byte("extension,password,name,secret\n203,4711,Ann,hush\n"), Into{Tenant: "acme"})
	if err != nil || source.Change.Phones[0].Password != "hush" {
		t.Errorf("%+v, %v", source, err)
	}
}
