package config

import (
	"cmp"
	"net/mail"
	"net/netip"
	"net/url"
	"os"
	"path/filepath"
	"strings"
)

// Sounds says where a member keeps messages and greetings.
type Sounds struct {
	Dir string `yaml:"dir,omitempty"` // The folder sounds in DataDir, if empty.
	// KeepFreeMB is what sound leaves free of that folder's disk, and of DataDir's while it waits on a server:
	// a twentieth, but at least 512 MiB and at most 4 GiB.
	KeepFreeMB int `yaml:"keep_free_mb,omitempty"`
	S3         S3  `yaml:"s3,omitempty"`
}

// SoundsDir returns the folder for sound.
func (n Node) SoundsDir() string { return cmp.Or(n.Sounds.Dir, filepath.Join(n.DataDir, "sounds")) }

// S3 is a bucket to which members move the finished files. It is the same on every member.
type S3 struct {
	URL           string `yaml:"url,omitempty"` // https://HOST/BUCKET, and perhaps a folder.
	Region        string `yaml:"region,omitempty"`
	AccessKey     string `yaml:"access_key,omitempty"`
	SecretKeyFile string `yaml:"secret_key_file,omitempty"`
}

// Mail is the server through which members send messages by e-mail. It is the same on every member.
type Mail struct {
	Host         string  `yaml:"host,omitempty"`
	Port         uint16  `yaml:"port,omitempty"` // That which is usual for the kind of TLS: 587, 465 or 25.
	TLS          MailTLS `yaml:"tls,omitempty"`
	CAFile       string  `yaml:"ca_file,omitempty"` // Roots for its certificate; the system's if empty.
	User         string  `yaml:"user,omitempty"`
	PasswordFile string  `yaml:"password_file,omitempty"`
	From         string  `yaml:"from,omitempty"`
}

// MailTLS says how the connection to the mail server is encrypted.
type MailTLS string

// The values of MailTLS.
const (
	MailStartTLS MailTLS = "starttls" // The default. A server that does not offer it is refused.
	MailImplicit MailTLS = "implicit"
	MailPlain    MailTLS = "none"
)

// ReadSecret returns the text of a file that holds a password or a key, as any editor saves it.
func ReadSecret(path string) (string, error) {
	text, err := os.ReadFile(path)
	return strings.TrimSpace(strings.TrimPrefix(string(text), "\ufeff")), err
}

func (c *checker) sounds(n Node) {
	c.require(n.Member || n.Sounds == Sounds{KeepFreeMB: n.Sounds.KeepFreeMB}, "sounds", "only members keep sound; move this section to their files")
	const least, most = 256, 1 << 30
	keep := n.Sounds.KeepFreeMB
	c.require(keep == 0 || keep >= least && keep <= most, "sounds.keep_free_mb", "write at least %d, which the store and the call records need", least)
	if s3 := n.Sounds.S3; s3 != (S3{}) {
		target, err := url.Parse(s3.URL)
		c.require(err == nil && private(s3.URL) && strings.Trim(target.Path, "/") != "" && target.User == nil, "sounds.s3.url",
			"write https://HOST/BUCKET; http:// is only for this machine's loopback")
		c.require((s3.AccessKey == "") == (s3.SecretKeyFile == ""), "sounds.s3", "give both access_key and secret_key_file, or neither to use the machine's own credentials")
	}
}

func (c *checker) mail(n Node) {
	m := n.Mail
	if m == (Mail{}) {
		return
	}
	_, badFrom := mail.ParseAddress(m.From)
	_, notIP := netip.ParseAddr(m.Host)
	c.require(n.Member, "mail", "only members send mail; move this section to their files")
	c.require(m.Host != "" && (notIP == nil || !strings.ContainsAny(m.Host, ":/@ ")), "mail.host", "give the mail server's name, without a port")
	c.require(badFrom == nil, "mail.from", "give the sender, such as voicemail@acme.example or \"Voicemail <voicemail@acme.example>\"")
	c.require(m.TLS == "" || m.TLS == MailStartTLS || m.TLS == MailImplicit || m.TLS == MailPlain, "mail.tls", "write starttls, implicit or none")
	c.require((m.User == "") == (m.PasswordFile == ""), "mail.user", "give both user and password_file, or neither")
	c.require(m.User == "" || m.TLS != MailPlain, "mail.tls", "a password is sent only under TLS; write starttls or implicit")
}
