package webhook

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"net/http"
	"testing"
)

func TestOnlyASecretOfStandardWebhooksIsDecoded(t *testing.T) {
	for secret, key := range map[string]string{
		"whsec_c2l4dGVlbiBieXRlIGtleQ==": "sixteen byte key",
		"whsec_c2l4dGVlbiBieXRlIGtleQ":   "sixteen byte key",
		"whsec_this is not base64!":      "whsec_this is not base64!",
		"00112233445566778899aabb":       "00112233445566778899aabb",
	} {
		header, mac := http.Header{}, hmac.New(sha256.New, []byte(key))
		Sign(header, secret, "id", []byte("{}"))
		mac.Write([]byte("id." + header.Get("Webhook-Timestamp") + ".{}"))
		if header.Get("Webhook-Signature") != "v1,"+base64.StdEncoding.EncodeToString(mac.Sum(nil)) {
			t.Errorf("%q does not sign with the key %q", secret, key)
		}
	}
}
