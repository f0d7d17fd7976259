package auth

import (
	"bytes"
	"cmp"
	"crypto/md5" // RFC 3261 §22.4 requires it, and most phones know nothing else.
	"crypto/sha256"
	"crypto/subtle"
	"encoding/hex"
	"log/slog"
	"net/netip"
	"strconv"
	"strings"
	"sync"
	"time"

	sipgo "github.com/emiago/sipgo/sip"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"stayline/internal/base/ident"
	"stayline/internal/base/keys"
	"stayline/internal/provision/directory"
	"stayline/internal/sip"
	"stayline/internal/sip/privacy"
)

var refusals = promauto.NewCounterVec(prometheus.CounterOpts{
	Name: "stayline_auth_refusals_total",
	Help: "Requests whose credentials were refused, by reason: wrong, throttled or replayed.",
}, []string{"reason"})

// Guard checks new requests for one incarnation. It is safe for concurrent use.
type Guard struct {
	// Log, if set, gets a line for each wrong password, in the form that packaging/fail2ban.conf matches.
	Log *slog.Logger
	// Sources is for Recall. It reads where a phone is registered from, and calls done from any goroutine.
	Sources func(phone Caller, done func([]netip.AddrPort))

	mu       sync.Mutex
	nonces   *nonces
	throttle *throttle
	hosts    map[string][]netip.AddrPort
	decoys   decoys
}

const staleMark = ", stale=true"

// StaleRefusal reports whether a refusal of Check's finds fault with the nonce, and leaves the password unjudged.
func StaleRefusal(refusal *sip.Packet) bool {
	return bytes.Contains(refusal.Data, []byte(staleMark+"\r\n"))
}

// NewGuard returns a guard that accepts the nonces of every guard with the same secret.
func NewGuard(secret keys.Secret, self ident.Incarnation) *Guard {
	return &Guard{
		nonces: newNonces(secret.Derive("digest nonce"), self), throttle: newThrottle(),
		decoys: decoys{key: secret.Derive("decoy realm"), tenants: map[string]census{}},
	}
}

// account is whom a request claims to come from. Its phone is empty if there is no such extension.
type account struct {
	Caller
	domain   string
	phone    directory.Phone
	needsTLS bool
}

func claimedAccount(dir directory.Directory, request *sipgo.Request) account {
	uri := privacy.Claimed(request)
	if request.Method == sipgo.REGISTER {
		uri = request.To().Address
	}
	claimed := account{Caller: Caller{Extension: sip.User(uri)}, domain: strings.ToLower(uri.Host)}
	if tenant, found := dir.TenantByDomain(claimed.domain); found {
		claimed.Tenant, claimed.domain = tenant.Name, tenant.Domain
		claimed.phone, _ = dir.Phone(tenant.Name, claimed.Extension)
		claimed.needsTLS = directory.RequiresEncryption(tenant, claimed.phone)
	}
	return claimed
}

func (a *account) exists() bool { return a.phone.Extension != "" }

// attempt gives each unknown domain allowances of its own, as a tenant has. No tenant's name holds a slash.
func (a *account) attempt(flow sip.Flow) attempt {
	return attempt{caller: Caller{Tenant: cmp.Or(a.Tenant, "/"+a.domain), Extension: a.Extension}, source: flow.Remote}
}

// Check returns who sent a request that is outside any dialog, or else the challenge or refusal to send.
// An unknown domain, an unknown extension and a wrong password all get the same answers.
func (g *Guard) Check(now time.Time, dir directory.Directory, request *sipgo.Request, flow sip.Flow) (Caller, *sip.Packet) {
	claimed := claimedAccount(dir, request)
	g.mu.Lock()
	defer g.mu.Unlock()
	names := asRegistrar
	if request.Method != sipgo.REGISTER {
		names = asProxy
		// A phone may share its IP address with a trunk, but not the port too.
		if trunk, exact := g.trunkAt(dir, request, flow); exact || trunk != "" && (!claimed.exists() || g.fromFeatureServer(dir, trunk, claimed.Caller, flow)) {
			return Caller{Trunk: trunk}, nil
		}
	}
	offer := g.decoys.schemeFor(now, dir, &claimed)
	refuse := func(code int, reason string, headers ...sipgo.Header) (Caller, *sip.Packet) {
		packet := sip.Reply(request, flow, code, reason, headers...)
		return Caller{}, &packet
	}
	challenge := func(stale bool) (Caller, *sip.Packet) {
		value := "Digest realm=" + strconv.Quote(offer.realm) + `, nonce="` + g.nonces.issue(now, request, flow) +
			`", algorithm=` + offer.algorithm + `, qop="auth"`
		if stale {
			value += staleMark
		}
		return refuse(names.code, names.reason, sipgo.NewHeader(names.challenge, value))
	}

	credentials := credentialsFor(request, offer.realm)
	if credentials.nonce == "" {
		return challenge(false)
	}
	// The nonce comes first. It proves the source, so a forged one can neither guess nor get another throttled.
	nonce, fresh := g.nonces.open(now, credentials.nonce, request, flow)
	if !fresh {
		return challenge(true)
	}
	attempt := claimed.attempt(flow)
	if !g.throttle.allows(now, attempt) {
		refusals.WithLabelValues("throttled").Inc()
		return refuse(sipgo.StatusForbidden, "Too Many Wrong Passwords", sipgo.NewHeader("Retry-After", "60"))
	}
	if !claimed.proves(&credentials, request) {
		refusals.WithLabelValues("wrong").Inc()
		g.throttle.failed(now, attempt)
		if g.Log != nil { // The throttle bounds these lines.
			g.Log.Warn("login failed", "service", "sip", "source", flow.Remote.Addr(), "tenant", claimed.Tenant, "extension", claimed.phone.Extension)
		}
		return refuse(sipgo.StatusForbidden, "Forbidden")
	}
	if !g.nonces.spend(now, nonce, &credentials, request, flow) {
		refusals.WithLabelValues("replayed").Inc()
		return challenge(true)
	}
	g.throttle.trust(attempt)
	// A call is judged once its number is known, since an emergency call must go through.
	if claimed.needsTLS && !flow.Transport.Secure() && !request.IsInvite() {
		return refuse(sipgo.StatusForbidden, "TLS Required")
	}
	claimed.Credential = CredentialOf(claimed.phone)
	return claimed.Caller, nil
}

// Signed reports whether a request has any credentials.
func Signed(request *sipgo.Request) bool {
	return len(sip.Values(request, asProxy.response)) > 0 || len(sip.Values(request, asRegistrar.response)) > 0
}

// Trust says that the phone proved itself from source to another server, so that others' guessing
// does not hold it up here.
func (g *Guard) Trust(phone Caller, source netip.AddrPort) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.throttle.trust(attempt{caller: phone, source: source})
}

// credentialsFor takes either header, as phones that reuse a registration's nonce for a call mix them up.
func credentialsFor(request *sipgo.Request, realm string) credentials {
	for _, name := range []string{asProxy.response, asRegistrar.response} {
		for _, value := range sip.Values(request, name) {
			if c := parseCredentials(value); c.realm == realm {
				return c
			}
		}
	}
	return credentials{}
}

// proves checks the response of RFC 7616 §3.4.1. It does the same work for an account that does not exist.
func (a *account) proves(c *credentials, request *sipgo.Request) bool {
	hash, secret := md5Hex, a.phone.HA1
	if strings.EqualFold(c.algorithm, algorithmSHA256) {
		hash, secret = sha256Hex, a.phone.HA1SHA256
	}
	middle := c.nonce
	if c.qop != "" {
		middle = c.nonce + ":" + c.count + ":" + c.cnonce + ":" + c.qop
	}
	want := hash(secret + ":" + middle + ":" + hash(string(request.Method)+":"+c.uri))
	return subtle.ConstantTimeCompare([]byte(want), []byte(strings.ToLower(c.response))) == 1 &&
		secret != "" && c.username == cmp.Or(a.phone.AuthUser, a.phone.Extension) && coversTarget(c.uri, request)
}

// coversTarget keeps credentials for one number from being used for another. Hosts may differ: proxies
// rewrite them, and some clients sign only the server's address.
func coversTarget(signed string, request *sipgo.Request) bool {
	var uri sipgo.Uri
	if sip.ParseURI(signed, &uri) != nil {
		return false
	}
	return sip.User(uri) == "" || sip.User(uri) == sip.User(request.Recipient)
}

func md5Hex(text string) string {
	sum := md5.Sum([]byte(text))
	return hex.EncodeToString(sum[:])
}

func sha256Hex(text string) string {
	sum := sha256.Sum256([]byte(text))
	return hex.EncodeToString(sum[:])
}
