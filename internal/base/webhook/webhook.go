// Package webhook posts to somebody's receiver, and signs that.
package webhook

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"
)

// MinSecret is the length of the shortest secret that is accepted.
const MinSecret = 16

// key is the secret's text, unless it has the form of Standard Webhooks: "whsec_" and the key in base64.
func key(secret string) []byte {
	encoded, standard := strings.CutPrefix(secret, "whsec_")
	if decoded, err := base64.RawStdEncoding.DecodeString(strings.TrimRight(encoded, "=")); standard && err == nil {
		return decoded
	}
	return []byte(secret)
}

// Sign adds the headers by which a receiver that shares the secret knows a body to be ours, and recent.
func Sign(header http.Header, secret, id string, body []byte) {
	timestamp, mac := strconv.FormatInt(time.Now().Unix(), 10), hmac.New(sha256.New, key(secret))
	fmt.Fprintf(mac, "%s.%s.%s", id, timestamp, body)
	header.Set("Webhook-Id", id)
	header.Set("Webhook-Timestamp", timestamp)
	header.Set("Webhook-Signature", "v1,"+base64.StdEncoding.EncodeToString(mac.Sum(nil)))
}
