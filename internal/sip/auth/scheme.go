package auth

import (
	"cmp"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"math"
	"time"

	"stayline/internal/provision/directory"
)

// The digest algorithms (RFC 8760).
const (
	algorithmMD5    = "MD5"
	algorithmSHA256 = "SHA-256"
)

// recountAfter bounds how often a tenant's phones are read.
const recountAfter = time.Minute

// scheme is what a challenge reveals about an account.
type scheme struct{ realm, algorithm string }

// schemeOf offers one algorithm only, because common phones give up on a challenge that lists one they lack.
// It reports whether the phone has a password at all.
func schemeOf(phone *directory.Phone, domain string) (scheme, bool) {
	offer := scheme{realm: cmp.Or(phone.Realm, domain), algorithm: algorithmMD5}
	if phone.HA1 == "" && phone.HA1SHA256 != "" {
		offer.algorithm = algorithmSHA256
	}
	return offer, phone.HA1 != "" || phone.HA1SHA256 != ""
}

// Credential names a phone's password without giving it away. It is never 0.
type Credential uint32

// CredentialOf changes whenever the hash does that the phone is challenged for.
func CredentialOf(phone directory.Phone) Credential {
	sum := sha256.Sum256([]byte(cmp.Or(phone.HA1, phone.HA1SHA256)))
	return Credential(binary.BigEndian.Uint32(sum[:]) | 1)
}

// decoys challenges extensions that do not exist like those that do, so that imported realms give none away.
// Each gets one of its tenant's schemes, as likely as that is common, and the same one from every server.
type decoys struct {
	key     []byte
	tenants map[string]census
}

type census struct {
	phones map[scheme]int
	at     time.Time
}

func (d *decoys) schemeFor(now time.Time, dir directory.Directory, claimed *account) scheme {
	chosen, genuine := schemeOf(&claimed.phone, claimed.domain)
	if genuine || claimed.Tenant == "" {
		return chosen
	}
	// Weighted rendezvous hashing: a change in the counts moves as few extensions as can be.
	best := math.Inf(1)
	for offer, count := range d.count(now, dir, claimed) {
		mac := hmac.New(sha256.New, d.key)
		mac.Write([]byte(claimed.Tenant + "\n" + claimed.Extension + "\n" + offer.realm + "\n" + offer.algorithm))
		uniform := (float64(binary.BigEndian.Uint64(mac.Sum(nil))>>11) + 1) / (1 << 53)
		if score := -math.Log(uniform) / float64(count); score < best {
			chosen, best = offer, score
		}
	}
	return chosen
}

func (d *decoys) count(now time.Time, dir directory.Directory, claimed *account) map[scheme]int {
	counted, known := d.tenants[claimed.Tenant]
	if known && now.Sub(counted.at) < recountAfter {
		return counted.phones
	}
	counted = census{phones: map[scheme]int{}, at: now}
	for phone := range dir.Phones(claimed.Tenant) {
		if offer, genuine := schemeOf(&phone, claimed.domain); genuine {
			counted.phones[offer]++
		}
	}
	d.tenants[claimed.Tenant] = counted
	return counted.phones
}
