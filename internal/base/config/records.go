package config

import (
	"net/netip"
	"net/url"
	"time"

	"stayline/internal/base/limit"
)

// Records says where call records go, and how long they stay. It is the same on every member.
type Records struct {
	// RetentionDays deletes records that ended longer ago, once every receiver has them. Without it none is deleted.
	RetentionDays     limit.Positive `yaml:"retention_days,omitempty"`
	PostgresURLFile   string         `yaml:"postgres_url_file,omitempty"` // A file, because the URL holds a password.
	WebhookURL        string         `yaml:"webhook_url,omitempty"`
	WebhookSecretFile string         `yaml:"webhook_secret_file,omitempty"`
}

const maxRetentionDays = 36_500

// Retention returns RetentionDays as a duration.
func (r Records) Retention() time.Duration { return time.Duration(r.RetentionDays) * 24 * time.Hour }

func (c *checker) records(n Node) {
	r := n.Records
	c.require(n.Member || r == Records{}, "records", "only members keep records; move this section to their files")
	c.require(r.RetentionDays >= 0 && r.RetentionDays <= maxRetentionDays, "records.retention_days",
		"write a number of days up to %d, or leave it out to keep every record", maxRetentionDays)
	c.require((r.WebhookURL == "") == (r.WebhookSecretFile == ""), "records.webhook_url", "give both webhook_url and webhook_secret_file, or neither")
	c.require(r.WebhookURL == "" || private(r.WebhookURL), "records.webhook_url", "write an https:// URL; http:// is only for this machine's loopback")
}

// private reports whether nobody else can read what is sent to the URL.
func private(text string) bool {
	target, err := url.Parse(text)
	if err != nil || target.Hostname() == "" {
		return false
	}
	ip, _ := netip.ParseAddr(target.Hostname()) // A name is not loopback.
	return target.Scheme == "https" || target.Scheme == "http" && (ip.IsLoopback() || target.Hostname() == "localhost")
}
