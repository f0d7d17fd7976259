package call_test

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"testing"

	"stayline/internal/base/ident"
	"stayline/internal/call"
)

// Servers of two builds must give a message the same id, and take each other's tags.
func TestIDsAndProofsAreHMACs(t *testing.T) {
	invite := request(t, "INVITE", "100", "", "text/plain", "")
	for _, key := range []string{"one", "one", "two", "", "one"} {
		sum := func(format string, values ...any) string {
			mac := hmac.New(sha256.New, []byte(key))
			fmt.Fprintf(mac, format, values...)
			return hex.EncodeToString(mac.Sum(nil))
		}
		want := ident.CallID(sum("%s\n%s\n%d", invite.CallID().Value(), invite.From().Params.GetOr("tag", ""), invite.CSeq().SeqNo)[:24])
		if id, _ := call.Identify([]byte(key), invite); id != want {
			t.Errorf("key %q: the id is %s, want %s", key, id, want)
		}
		if proof := call.Proof([]byte(key), want); proof != "."+sum("tag\n%s", want)[:8] {
			t.Errorf("key %q: the proof is %s", key, proof)
		}
	}
}
