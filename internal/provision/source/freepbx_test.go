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
