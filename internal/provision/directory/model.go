// Package directory holds what an operator provisions: tenants, phones, numbers, trunks and routes.
package directory

import (
	"cmp"
	"iter"
	"net/netip"
	"strings"
	"time"

	"stayline/internal/base/limit"
)

// File is the form that `stayline apply` takes and `stayline export` gives.
type File struct {
	Tenants   []Tenant    `yaml:"tenants,omitempty" json:"tenants,omitempty"`
	Trunks    []Trunk     `yaml:"trunks,omitempty" json:"trunks,omitempty"`
	Routes    []Route     `yaml:"routes,omitempty" json:"routes,omitempty"`
	Emergency []Emergency `yaml:"emergency,omitempty" json:"emergency,omitempty"`
	// Audio holds music by name, as 8 kHz mono 16-bit little-endian samples in base64.
	Audio map[string]string `yaml:"audio,omitempty" json:"audio,omitempty"`
	// FormerTenants says when a tenant of each name was last deleted. A later one of that name sees no call from before.
	FormerTenants map[string]time.Time `yaml:"former_tenants,omitempty" json:"former_tenants,omitempty"`
	// FormerMailboxes tells each mailbox and PIN from earlier ones at its extension.
	FormerMailboxes []FormerMailbox `yaml:"former_mailboxes,omitempty" json:"former_mailboxes,omitempty" level:"2"`
}

// Destination is an extension of the tenant ("100"), a mailbox ("voicemail:100"), a number to dial as the tenant would
// ("+15550100"), a number on a named trunk ("trunk:NAME/NUMBER"), or a SIP URI ("sip:vm@host").
type Destination string

// Tenant is one customer. Extensions are private to it.
type Tenant struct {
	Name     string `yaml:"name" json:"name"`
	Domain   string `yaml:"domain,omitempty" json:"domain,omitempty"`
	CallerID string `yaml:"caller_id,omitempty" json:"caller_id,omitempty"`
	// CountryCode, NationalPrefix and InternationalPrefix turn dialled digits into E.164: "1", "1" and "011" if empty.
	CountryCode         string `yaml:"country_code,omitempty" json:"country_code,omitempty"`
	NationalPrefix      string `yaml:"national_prefix,omitempty" json:"national_prefix,omitempty"`
	InternationalPrefix string `yaml:"international_prefix,omitempty" json:"international_prefix,omitempty"`
	// AreaCode goes before a local number, which is refused without it.
	AreaCode string `yaml:"area_code,omitempty" json:"area_code,omitempty"`
	// Allow lifts the bar on international and premium numbers for these E.164 prefixes; "+" allows all.
	Allow []string `yaml:"allow,omitempty" json:"allow,omitzero"`
	// MaxCalls bounds the tenant's concurrent carrier calls in the whole cluster. 0 allows none.
	MaxCalls       *int           `yaml:"max_calls,omitempty" json:"max_calls,omitempty"`
	MaxCallSeconds limit.Positive `yaml:"max_call_s,omitempty" json:"max_call_s,omitempty" minimum:"1"`
	Music          string         `yaml:"music,omitempty" json:"music,omitempty"` // A WAV file; once stored, the name of its audio.
	// RequireEncryption lets all its phones use only TLS and SRTP.
	RequireEncryption bool `yaml:"require_encryption,omitempty" json:"require_encryption,omitempty"`
	// Location is a reference that goes with an emergency call whose phone gives none (RFC 6442).
	Location string `yaml:"location,omitempty" json:"location,omitempty"`
	// EmergencyNotify lists the extensions that get a message about each emergency call, and EmergencyWebhook is a URL that does.
	EmergencyNotify  []string `yaml:"emergency_notify,omitempty" json:"emergency_notify,omitempty"`
	EmergencyWebhook string   `yaml:"emergency_webhook,omitempty" json:"emergency_webhook,omitempty"`
	// EmergencyWebhookSecret signs what the webhook is sent. It stays if omitted, and goes with the webhook.
	EmergencyWebhookSecret string `yaml:"emergency_webhook_secret,omitempty" json:"emergency_webhook_secret,omitempty"`
	// Prompts replaces spoken prompts, by name, each with a sound that is given as Music is.
	Prompts map[string]string `yaml:"prompts,omitempty" json:"prompts,omitempty" level:"2"`
	// Night closes everything of the tenant that has Hours.
	Night bool `yaml:"night,omitempty" json:"night,omitempty" level:"2"`
	// StorageMB is the Quota. MessageDays is how long a message is kept; without it, until it is deleted.
	StorageMB   limit.Positive `yaml:"storage_mb,omitempty" json:"storage_mb,omitempty" minimum:"1" level:"2"`
	MessageDays limit.Positive `yaml:"message_days,omitempty" json:"message_days,omitempty" minimum:"1" level:"2"`
	Record      Recording      `yaml:"record,omitempty" json:"record,omitempty" level:"2" doc:"always, on_demand or never."`
	// AnnounceRecording tells both ends when a recording begins.
	AnnounceRecording bool `yaml:"announce_recording,omitempty" json:"announce_recording,omitempty" level:"2"`
	// RecordingMB is the RecordingQuota. RecordingDays is how long a recording is kept; without it, until it is deleted.
	RecordingMB   limit.Positive `yaml:"recording_mb,omitempty" json:"recording_mb,omitempty" minimum:"1" level:"2"`
	RecordingDays limit.Positive `yaml:"recording_days,omitempty" json:"recording_days,omitempty" minimum:"1" level:"2"`
	// RecordingWebhook is told of each finished recording. Its secret is as the emergency webhook's.
	RecordingWebhook       string `yaml:"recording_webhook,omitempty" json:"recording_webhook,omitempty" level:"2"`
	RecordingWebhookSecret string `yaml:"recording_webhook_secret,omitempty" json:"recording_webhook_secret,omitempty" level:"2"`
	// PushWebhook wakes the tenant's sleeping mobiles (RFC 8599). Its secret is as the emergency webhook's.
	PushWebhook       string `yaml:"push_webhook,omitempty" json:"push_webhook,omitempty" level:"2"`
	PushWebhookSecret string `yaml:"push_webhook_secret,omitempty" json:"push_webhook_secret,omitempty" level:"2"`

	Phones  []Phone  `yaml:"phones,omitempty" json:"phones,omitempty"`
	Groups  []Group  `yaml:"groups,omitempty" json:"groups,omitempty"`
	Numbers []Number `yaml:"numbers,omitempty" json:"numbers,omitempty"`
	Menus   []Menu   `yaml:"menus,omitempty" json:"menus,omitempty" level:"2"`
	Queues  []Queue  `yaml:"queues,omitempty" json:"queues,omitempty" level:"2"`
	Rooms   []Room   `yaml:"rooms,omitempty" json:"rooms,omitempty" level:"2"`
	Parking *Parking `yaml:"parking,omitempty" json:"parking,omitempty" level:"2"`
}

// Phone is an extension, on which several devices may register.
type Phone struct {
	Extension string `yaml:"extension" json:"extension"`
	Name      string `yaml:"name,omitempty" json:"name,omitempty"`
	AuthUser  string `yaml:"auth_user,omitempty" json:"auth_user,omitempty"` // The extension, if empty.
	Realm     string `yaml:"realm,omitempty" json:"realm,omitempty"`         // The tenant's domain, if empty.
	// Password is input only: the digest hashes (in hexadecimal) are what is stored.
	Password          string `yaml:"password,omitempty" json:"password,omitempty"`
	HA1               string `yaml:"ha1,omitempty" json:"ha1,omitempty"`
	HA1SHA256         string `yaml:"ha1_sha256,omitempty" json:"ha1_sha256,omitempty"`
	CallerID          string `yaml:"caller_id,omitempty" json:"caller_id,omitempty"`
	EmergencyCallerID string `yaml:"emergency_caller_id,omitempty" json:"emergency_caller_id,omitempty"`
	Withhold          bool   `yaml:"withhold,omitempty" json:"withhold,omitempty"`
	DoNotDisturb      bool   `yaml:"do_not_disturb,omitempty" json:"do_not_disturb,omitempty"`
	// SRTP says that calls to the phone offer encrypted audio. Calls from it may always use it.
	SRTP        bool           `yaml:"srtp,omitempty" json:"srtp,omitempty"`
	RingSeconds limit.Positive `yaml:"ring_s,omitempty" json:"ring_s,omitempty" minimum:"1"`
	Forward     *Forward       `yaml:"forward,omitempty" json:"forward,omitempty"`
	// RequireEncryption and Location are as in Tenant.
	RequireEncryption bool   `yaml:"require_encryption,omitempty" json:"require_encryption,omitempty"`
	Location          string `yaml:"location,omitempty" json:"location,omitempty"`
	// Voicemail takes the calls that the phone does not, and for which Forward names no place.
	Voicemail *Voicemail `yaml:"voicemail,omitempty" json:"voicemail,omitempty" level:"2"`
	// Intercom lets colleagues make the phone answer by itself.
	Intercom bool      `yaml:"intercom,omitempty" json:"intercom,omitempty" level:"2"`
	Record   Recording `yaml:"record,omitempty" json:"record,omitempty" level:"2" doc:"always, on_demand or never."`
	// Supervisor lets it listen to colleagues' calls.
	Supervisor *Supervisor `yaml:"supervisor,omitempty" json:"supervisor,omitempty" level:"2"`
}

// Forward says where an extension's calls go in each case.
type Forward struct {
	Always      Destination `yaml:"always,omitempty" json:"always,omitempty"`
	Busy        Destination `yaml:"busy,omitempty" json:"busy,omitempty"`
	NoAnswer    Destination `yaml:"no_answer,omitempty" json:"no_answer,omitempty"`
	Unreachable Destination `yaml:"unreachable,omitempty" json:"unreachable,omitempty"`
}

// Group is an extension that rings several others.
type Group struct {
	Extension   string         `yaml:"extension" json:"extension"`
	Members     []Destination  `yaml:"members" json:"members"`
	InOrder     bool           `yaml:"in_order,omitempty" json:"in_order,omitempty"`
	RingSeconds limit.Positive `yaml:"ring_s,omitempty" json:"ring_s,omitempty" minimum:"1"`
	NoAnswer    Destination    `yaml:"no_answer,omitempty" json:"no_answer,omitempty"`
	Hours       *Hours         `yaml:"hours,omitempty" json:"hours,omitempty"`
	// Voicemail takes the calls that no member answers, unless NoAnswer is set.
	Voicemail *Voicemail `yaml:"voicemail,omitempty" json:"voicemail,omitempty" level:"2"`
}

// Number is a public number, in E.164 with its plus.
type Number struct {
	Number      string      `yaml:"number" json:"number"`
	Destination Destination `yaml:"destination" json:"destination"`
	// Name is shown before the caller on the phone that rings.
	Name   string    `yaml:"name,omitempty" json:"name,omitempty"`
	Hours  *Hours    `yaml:"hours,omitempty" json:"hours,omitempty"`
	Record Recording `yaml:"record,omitempty" json:"record,omitempty" level:"2" doc:"always, on_demand or never."`
}

// Trunk is a carrier or a feature server.
type Trunk struct {
	Name string `yaml:"name" json:"name"`
	// Host is an IP address or a DNS name, with a port unless SRV records or the default apply.
	Host      string `yaml:"host" json:"host"`
	Transport string `yaml:"transport,omitempty" json:"transport,omitempty"` // udp (if empty), tcp or tls.
	// Sources are the networks from which its calls are accepted, beside Host's own addresses.
	Sources         []netip.Prefix `yaml:"sources,omitempty" json:"sources,omitempty"`
	Register        bool           `yaml:"register,omitempty" json:"register,omitempty"`
	RegisterSeconds int            `yaml:"register_s,omitempty" json:"register_s,omitempty"`
	Domain          string         `yaml:"domain,omitempty" json:"domain,omitempty"` // Host, if empty.
	Username        string         `yaml:"username,omitempty" json:"username,omitempty"`
	Password        string         `yaml:"password,omitempty" json:"password,omitempty"`
	// Address pins the trunk to a service address; the cluster chooses one if it is empty.
	Address string `yaml:"address,omitempty" json:"address,omitempty"`
	// NumberFormat is how the carrier writes numbers: "+e164" (if empty), "e164" or "national".
	NumberFormat       string         `yaml:"number_format,omitempty" json:"number_format,omitempty"`
	CountryCode        string         `yaml:"country_code,omitempty" json:"country_code,omitempty"`
	SRTP               bool           `yaml:"srtp,omitempty" json:"srtp,omitempty"`
	MaxCalls           *int           `yaml:"max_calls,omitempty" json:"max_calls,omitempty"` // 0 allows none.
	ReinvitesPerSecond limit.Positive `yaml:"reinvites_per_s,omitempty" json:"reinvites_per_s,omitempty" minimum:"1"`
	// MaxProbedCalls is how many of its silent calls each server probes more than once a second. 0 allows none.
	MaxProbedCalls *int `yaml:"max_probed_calls,omitempty" json:"max_probed_calls,omitempty" level:"4" minimum:"0"`
	// RequireEncryption refuses calls without SRTP. The transport must be TLS.
	RequireEncryption bool `yaml:"require_encryption,omitempty" json:"require_encryption,omitempty"`
	// Serves makes it a feature server, which may call as any of these tenants.
	Serves []string `yaml:"serves,omitempty" json:"serves,omitempty"`
	// Sign and Verify turn STIR/SHAKEN on for the calls to and from it.
	Sign         bool         `yaml:"sign,omitempty" json:"sign,omitempty" level:"2"`
	Verify       bool         `yaml:"verify,omitempty" json:"verify,omitempty" level:"2"`
	CalledNumber CalledNumber `yaml:"called_number,omitempty" json:"called_number,omitempty" level:"2" doc:"request-uri, to or p-called-party-id."`

	Disabled       bool              `yaml:"disabled,omitempty" json:"disabled,omitempty" level:"4" doc:"It takes no new calls, but for emergency calls that no other trunk takes."`
	Prefix         string            `yaml:"prefix,omitempty" json:"prefix,omitempty" level:"4" doc:"It goes before the number in the Request-URI."`
	FromUser       string            `yaml:"from_user,omitempty" json:"from_user,omitempty" level:"4" doc:"It stands in From in place of the caller's number."`
	ContactHost    string            `yaml:"contact_host,omitempty" json:"contact_host,omitempty" level:"4" doc:"It stands in the Contact of calls in place of our address."`
	Headers        map[string]string `yaml:"headers,omitempty" json:"headers,omitempty" level:"4" doc:"They are added to the first INVITE of each call to it."`
	PassHeaders    []string          `yaml:"pass_headers,omitempty" json:"pass_headers,omitempty" level:"4" doc:"The headers of first INVITEs that pass to and from it."`
	Codecs         []string          `yaml:"codecs,omitempty" json:"codecs,omitempty" level:"4" doc:"Those to use with it, in order: pcmu, pcma, g722, g729 or opus."`
	CallsPerSecond limit.Positive    `yaml:"calls_per_s,omitempty" json:"calls_per_s,omitempty" level:"4" minimum:"1" doc:"How many calls may leave on it in a second, on all servers together."`
}

// CalledNumber says where a carrier's INVITE is read first for the number that was called. That is its Request-URI otherwise.
type CalledNumber string

// The other places.
const (
	CalledInTo     CalledNumber = "to"
	CalledInHeader CalledNumber = "p-called-party-id"
)

// Route sends the E.164 numbers that start with Prefix to the first of Trunks that takes the call.
// A Prefix without a plus is for short numbers, as they are dialled. The longest prefix wins, and a tenant's own route wins over a general one.
type Route struct {
	Prefix  string         `yaml:"prefix" json:"prefix"`
	Tenant  string         `yaml:"tenant,omitempty" json:"tenant,omitempty"`
	Trunks  []string       `yaml:"trunks" json:"trunks"`
	Weights map[string]int `yaml:"weights,omitempty" json:"weights,omitempty" level:"4" doc:"The trunks' shares of the calls. A trunk without one is a spare."`
}

// Directory answers from one consistent version of the provisioning, without blocking.
// Callers do not change what it returns. A returned Tenant has only its settings.
type Directory interface {
	Tenant(name string) (Tenant, bool)
	TenantByDomain(domain string) (Tenant, bool)
	// IsShared reports whether there are several tenants.
	IsShared() bool
	// DeletedAt returns when a tenant of the name was last deleted, or zero. What came before is not a later tenant's.
	DeletedAt(tenant string) time.Time
	// Deletions returns how often a thing of the name was deleted, within its present tenant.
	Deletions(ref Ref) uint64
	Phone(tenant, extension string) (Phone, bool)
	Phones(tenant string) iter.Seq[Phone]
	Group(tenant, extension string) (Group, bool)
	Menu(tenant, extension string) (Menu, bool)
	Queue(tenant, extension string) (Queue, bool)
	Queues(tenant string) []Queue
	// HasQueues reports whether the tenant has any. The tenant "" stands for all.
	HasQueues(tenant string) bool
	Room(tenant, extension string) (Room, bool)
	Mailbox(tenant, extension string) (Voicemail, bool)
	// MailboxChanges returns the counts of the extension's FormerMailbox.
	MailboxChanges(tenant, extension string) (closed, resets uint32)
	Parking(tenant string) (Parking, bool)
	// Named returns what has an extension. A parking slot is in Parking alone.
	Named(tenant, extension string) (Ref, bool)
	// Continues reports whether a longer extension begins with the keys.
	Continues(tenant, keys string) bool
	Number(e164 string) (tenant string, to Destination, ok bool)
	NumberRow(e164 string) (NumberRow, bool)
	// Callback returns the number on which an emergency service can best call an extension back, or "".
	Callback(tenant, extension string) string
	Trunk(name string) (Trunk, bool)
	Trunks() []Trunk // In order of name.
	Route(tenant, e164 string) (Route, bool)
	// IsOthers reports whether a trunk is in other tenants' routes, emergency numbers or destinations, and in none of this one's and no general route.
	// A general emergency number makes it everybody's too, unless it is on a tenant's route.
	IsOthers(trunk, tenant string) bool
	// Emergency returns the tenant's own emergency number, else its country's, else the one for all tenants.
	Emergency(tenant, dialled string) (Emergency, bool)
	// Music returns a tenant's music, greeting or prompt as 8 kHz mono samples; nil if there is none.
	Music(name string) []int16
	SoundLength(name string) time.Duration
}

// AnyAddress as a trunk's address lets each call leave from the server that runs it. That saves a hop, and no one server
// has to pass on all of a busy trunk's messages (journal/ledger-at-size.md). It is not the default because the carrier must
// have every service address on its list: set it where it does.
const AnyAddress = "any"

// User returns the user part of the account's URIs. A username such as "me@realm" keeps its realm for digests only.
func (t *Trunk) User() string {
	user, _, _ := strings.Cut(cmp.Or(t.Username, "stayline"), "@")
	return user
}

// Pinned reports whether the operator has chosen the trunk's service address.
func (t *Trunk) Pinned() bool { return t.Address != "" && t.Address != AnyAddress }

// Hidden stands for a webhook that the reader may not see. In a change it keeps the stored one.
const Hidden = "(hidden)"
