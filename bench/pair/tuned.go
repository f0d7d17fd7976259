package pair

import (
	_ "embed"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"strings"

	"stayline/internal/lab/network"
	"stayline/internal/lab/scenario"
)

//go:embed tuned.cfg
var tunedConfig string

// Tuned is independent servers, each with Kamailio and rtpengine. Nothing is replicated or synced, and nothing fails over.
type Tuned struct{ servers }

// NewTuned returns servers of which none runs yet.
func NewTuned(lan *network.Network, count int) (*Tuned, error) {
	s, err := newServers(lan, count)
	return &Tuned{s}, err
}

// Address is where a server listens. The phones may still have another system's machines as neighbours at the first few.
func (*Tuned) Address(h network.Host) netip.Addr { return h.ServiceAddress(15) }

// Start runs one server, with settings for one core.
func (t *Tuned) Start(h network.Host, population *scenario.Population) error {
	address := t.Address(h)
	accounts := []string{"id(int,auto) key_name(string) key_type(int) value_type(int) key_value(string) expires(int)"}
	for i, phone := range population.Phones {
		accounts = append(accounts, fmt.Sprintf("%d:%s@%s:0:0:%s:0", i+1, phone.Extension, population.Tenants[phone.Tenant].Domain, phone.Password))
	}
	fill := strings.NewReplacer("@VIP@", address.String(), "@DIR@", t.path(h), "@SECRET@", filepath.Base(t.dir))
	if err := errors.Join(
		t.lan.Boot(h, []netip.Addr{address}),
		os.MkdirAll(t.path(h, "db"), 0o700), os.MkdirAll(t.path(h, "acc"), 0o700),
		os.WriteFile(t.path(h, "db", "version"), []byte("table_name(string) table_version(int)\nhtable:2\n"), 0o600),
		os.WriteFile(t.path(h, "db", "htable"), []byte(strings.Join(accounts, "\n")+"\n"), 0o600),
		os.WriteFile(t.path(h, "kamailio.cfg"), []byte(fill.Replace(tunedConfig)), 0o600),
	); err != nil {
		return err
	}
	return errors.Join(
		t.start(h, "rtpengine", "--config-file=none", "--table=-1", "--interface="+address.String(), "--listen-ng=127.0.0.1:2223", "--listen-cli=127.0.0.1:2224",
			"--port-min=10000", "--port-max=31999", "--num-threads=1", "--delete-delay=0", "--foreground", "--log-stderr", "--log-level=3"),
		t.awaitPort(h, "127.0.0.1:2224"),
		t.startKamailio(h, "-m", "2048", "-M", "32", "-x", "tlsf", "-X", "tlsf", "-n", "2"),
	)
}

// Record is a call as Kamailio accounts for it.
type Record struct{ CallID, From, To string }

// Records returns those of all servers.
func (t *Tuned) Records() (all []Record, _ error) {
	names, err := filepath.Glob(filepath.Join(t.dir, "*", "acc", "*"))
	for _, name := range names {
		text, err := os.ReadFile(name)
		if err != nil {
			return nil, err
		}
		for line := range strings.Lines(string(text)) {
			fields := strings.Split(strings.TrimSpace(line), "|") // The start, the end, the length, and then cdr_extra.
			if len(fields) != 7 {
				return nil, fmt.Errorf("%s has the line %q", name, line)
			}
			all = append(all, Record{CallID: fields[3], From: fields[4], To: fields[6]})
		}
	}
	return all, err
}
