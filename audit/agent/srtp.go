package agent

import (
	"crypto/rand"
	"encoding/base64"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/pion/srtp/v3"

	"stayline/audit/message"
)

var profiles = map[string]srtp.ProtectionProfile{
	"AES_CM_128_HMAC_SHA1_80": srtp.ProtectionProfileAes128CmHmacSha1_80,
	"AES_CM_128_HMAC_SHA1_32": srtp.ProtectionProfileAes128CmHmacSha1_32,
	"AES_256_CM_HMAC_SHA1_80": srtp.ProtectionProfileAes256CmHmacSha1_80,
	"AES_256_CM_HMAC_SHA1_32": srtp.ProtectionProfileAes256CmHmacSha1_32,
	"AEAD_AES_128_GCM":        srtp.ProtectionProfileAeadAes128Gcm,
	"AEAD_AES_256_GCM":        srtp.ProtectionProfileAeadAes256Gcm,
}

// Suites are the names of the SRTP suites that a party has.
func Suites() []string { return slices.Sorted(maps.Keys(profiles)) }

// key is one direction's master key and its context. The context keeps no list of replays: those are for the checker to find.
type key struct {
	message.Crypto
	*srtp.Context
}

func newKey(tag, suite string) (*key, error) {
	keyLength, _ := profiles[suite].KeyLen() // an unknown suite fails in readKey
	saltLength, _ := profiles[suite].SaltLen()
	secret := make([]byte, keyLength+saltLength)
	rand.Read(secret)
	return readKey(message.Crypto{Tag: tag, Suite: suite, Key: base64.StdEncoding.EncodeToString(secret)})
}

func readKey(line message.Crypto) (*key, error) {
	secret, err := base64.RawStdEncoding.DecodeString(strings.TrimRight(line.Key, "="))
	length, unknown := profiles[line.Suite].KeyLen()
	if err != nil || unknown != nil || len(secret) < length {
		return nil, fmt.Errorf("%v is no key", line)
	}
	context, err := srtp.CreateContext(secret[:length], secret[length:], profiles[line.Suite])
	return &key{line, context}, err
}

// keys are a leg's side of SDES (RFC 4568). All are nil for plain audio.
type keys struct {
	offered *key   // ours, as the next description gives it
	sending *key   // ours, as last agreed
	theirs  []*key // the newest first; packets under the one before may still be on their way
	refused *key   // of their last offer that we refused
	// outdated is when we took a later offer than that, or zero.
	outdated time.Time
}

// agree takes the peer's key from an offer or an answer: the one for our suite, or else the first.
// A description without a usable one changes nothing, and the checker finds it or the silence that follows.
func (k *keys) agree(sdp, preferred string) {
	lines := message.Cryptos(sdp)
	if k.offered == nil || len(lines) == 0 {
		return
	}
	line := lines[max(0, slices.IndexFunc(lines, func(c message.Crypto) bool { return c.Suite == preferred }))]
	if len(k.theirs) == 0 || k.theirs[0].Suite != line.Suite || k.theirs[0].Key != line.Key {
		theirs, err := readKey(line)
		if err != nil {
			return
		}
		k.theirs = append([]*key{theirs}, k.theirs[:min(1, len(k.theirs))]...)
	}
	if k.offered.Suite != line.Suite {
		k.offered, _ = newKey(line.Tag, line.Suite) // the suite has just been read
	}
	k.offered.Tag, k.sending = line.Tag, k.offered
}

// refuse notes the key of an offer that the party does not take. A new anchor sends under it until it has made the next.
func (k *keys) refuse(sdp string) {
	if lines := message.Cryptos(sdp); len(lines) > 0 {
		k.refused, _ = readKey(lines[0]) // without one, its packets count as forged
		k.outdated = time.Time{}
	}
}

// take notes that the party has taken an offer.
func (k *keys) take(now time.Time) {
	if k.outdated.IsZero() {
		k.outdated = now
	}
}

// underRefused reports whether a packet is authentic by the refused key, and may have left before a later offer was answered.
func (k *keys) underRefused(packet []byte, now time.Time) bool {
	const onItsWay = time.Second // any older packet is stale
	if k.refused == nil || !k.outdated.IsZero() && now.Sub(k.outdated) > onItsWay {
		return false
	}
	_, err := k.refused.DecryptRTP(nil, packet, nil)
	return err == nil
}

// open decrypts a packet, and reports whether it was authentic.
func (k *keys) open(packet []byte) ([]byte, bool) {
	for _, key := range k.theirs {
		if plain, err := key.DecryptRTP(nil, packet, nil); err == nil {
			return plain, true
		}
	}
	return packet, false
}
