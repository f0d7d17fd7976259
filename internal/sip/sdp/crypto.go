package sdp

import (
	"encoding/base64"
	"math/rand/v2"
	"strconv"
	"strings"
)

// DefaultSuite is the suite that we offer, and that RFC 4568 makes mandatory.
const DefaultSuite = "AES_CM_128_HMAC_SHA1_80"

// keyLengths gives the bytes of master key and salt for each suite that the relay knows.
var keyLengths = map[string]int{
	DefaultSuite: 30, "AES_CM_128_HMAC_SHA1_32": 30, "AES_256_CM_HMAC_SHA1_80": 46, "AES_256_CM_HMAC_SHA1_32": 46,
	"AEAD_AES_128_GCM": 28, "AEAD_AES_256_GCM": 44,
}

// Crypto is one SDES attribute (RFC 4568). An empty Suite means plain RTP.
type Crypto struct {
	Tag   int    `cbor:"1,keyasint,omitempty"`
	Suite string `cbor:"2,keyasint,omitempty"`
	Key   string `cbor:"3,keyasint,omitempty"` // Master key and salt, in base64.
}

// NewKey makes a key for a suite.
func NewKey(suite string, random *rand.Rand) string {
	if suite == DTLS {
		return DTLS + NewKey(DefaultSuite, random) // See NamesSuite.
	}
	key := make([]byte, keyLengths[suite])
	for i := range key {
		key[i] = byte(random.Uint32())
	}
	return base64.StdEncoding.EncodeToString(key)
}

// parseCrypto refuses what the relay cannot honour: several keys, a key index, or a session parameter
// other than the window hint (§6.3).
func parseCrypto(value string) (Crypto, bool) {
	fields := strings.Fields(value)
	if len(fields) < 3 {
		return Crypto{}, false
	}
	for _, param := range fields[3:] {
		if !strings.HasPrefix(param, "WSH=") && !strings.HasPrefix(param, "-") {
			return Crypto{}, false
		}
	}
	tag, tagErr := strconv.ParseUint(fields[0], 10, 30)
	info, inline := strings.CutPrefix(fields[2], "inline:")
	encoded, _, _ := strings.Cut(info, "|")
	key, keyErr := base64.RawStdEncoding.DecodeString(strings.TrimRight(encoded, "="))
	length, known := keyLengths[fields[1]]
	if tagErr != nil || keyErr != nil || !inline || !known || len(key) != length || strings.ContainsAny(info, ":;") {
		return Crypto{}, false
	}
	return Crypto{Tag: int(tag), Suite: fields[1], Key: base64.StdEncoding.EncodeToString(key)}, true
}
