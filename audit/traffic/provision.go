package traffic

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"stayline/audit/agent"
	"stayline/audit/history"
)

const (
	tenantCount = 5
	// limitedCalls is max_calls of the last tenant, which tries for more.
	limitedCalls = 3
	// registerSeconds is short, so that refreshes meet every fault.
	registerSeconds = 40
	firstExtension  = 1000
)

// tenant has the same extensions as every other, so that a call in the wrong tenant rings somewhere.
type tenant struct {
	name   string
	index  int
	phones []*agent.Agent
}

func (t *tenant) domain() string { return t.name + ".example" }

func (t *tenant) uri(user string) string { return "sip:" + user + "@" + t.domain() }

func (t *tenant) phone(extension, password string) agent.Config {
	return agent.Config{Name: extension + "@" + t.name, User: extension, Domain: t.domain(), Password: password}
}

// number is the public number of an extension.
func (t *tenant) number(extension string) string {
	return fmt.Sprintf("+1303%d55%04s", t.index+2, extension)
}

// carrierPrefixes are routed to the carriers of the same index. The first carrier is registered with.
var carrierPrefixes = []string{"+1212", "+1312"}

// newAgent starts a party at the nth local and the nth service address, in the family of config.Local.
func (r *Recorder) newAgent(n int, config agent.Config) (*agent.Agent, error) {
	servers, locals := r.Servers, r.Locals
	if config.Local.Is6() {
		servers, locals = r.Servers6, r.Locals6
	}
	first := n % len(servers)
	config.Servers = slices.Concat(servers[first:], servers[:first])
	config.Local, config.Fixed, config.Keypad, config.Log = locals[n%len(locals)], r.Fixed, r.Services, r.Client.Log
	config.NAT = config.NAT || r.NAT && !r.Fixed && !config.Carrier && n%5 != 0 && config.Local.Is4()
	a, err := agent.New(r.life, config)
	if err == nil {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.agents = append(r.agents, a)
	}
	return a, err
}

// provisionTenant creates the next tenant's phones, which all get some more fields. It writes the tenant, and its numbers last.
func (r *Recorder) provisionTenant(file io.Writer, setup *history.Setup, size int, fields string) error {
	t := &tenant{name: fmt.Sprint("audit", len(r.tenants)), index: len(r.tenants)}
	r.tenants = append(r.tenants, t)
	setup.Limits[t.name] = 10000
	if t.index == tenantCount-1 {
		setup.Limits[t.name] = limitedCalls
	}
	var phones, numbers strings.Builder
	for n := range size {
		extension := fmt.Sprint(firstExtension + n)
		config := t.phone(extension, "secret-"+t.name+extension)
		r.equip(&config, n)
		// The modulus puts more phones at the first addresses.
		phone, err := r.newAgent(n%(2*len(r.Servers)+2), config)
		if err != nil {
			return err
		}
		t.phones = append(t.phones, phone)
		setup.Phones++
		fmt.Fprintf(&phones, "      - {extension: %q, password: %q, srtp: %t%s}\n", extension, phone.Password, phone.Suite != "", fields)
		t.publish(&numbers, extension)
	}
	fmt.Fprintf(file, "  - name: %s\n    domain: %s\n    caller_id: %q\n    max_calls: %d\n    phones:\n%s    numbers:\n%s",
		t.name, t.domain(), t.number("1000"), setup.Limits[t.name], &phones, &numbers)
	return nil
}

// publish writes an extension's entry in the list of numbers.
func (t *tenant) publish(numbers io.Writer, extension string) {
	fmt.Fprintf(numbers, "      - {number: %q, destination: %q}\n", t.number(extension), extension)
}

// provision creates the parties and tells the cluster of them. Each tenant is half as large as the one before.
func (r *Recorder) provision(ctx context.Context) error {
	var file strings.Builder
	file.WriteString("tenants:\n")
	setup := history.Setup{Seed: r.Seed, Fixed: r.Fixed, Lease: history.Time(cmp.Or(r.Lease, DefaultLease).Seconds()), Limits: map[string]int{}}
	setup.RoundTrip = history.Time(r.RoundTrip.Seconds())
	for i := range tenantCount {
		if err := r.provisionTenant(&file, &setup, max(10, r.Phones>>(i+1)), ""); err != nil {
			return err
		}
		if r.Services && i == recordedTenant {
			setup.Recorded = r.tenants[i].name
			file.WriteString("    record: always\n")
		}
	}
	if r.Services {
		sounds, err := os.MkdirTemp("", "audit-sounds-")
		if err != nil {
			return err
		}
		defer os.RemoveAll(sounds)
		if err := r.provisionOffice(&file, &setup, sounds); err != nil {
			return err
		}
	}
	if len(r.SurgeFrom) > 0 {
		if err := r.provisionSurger(&file); err != nil {
			return err
		}
	}
	var routes strings.Builder
	file.WriteString("trunks:\n")
	for i, prefix := range carrierPrefixes {
		name := fmt.Sprint("carrier", i)
		carrier, err := r.newAgent(i, agent.Config{Name: name, User: name, Domain: name + ".example", Carrier: true, Replaces: i == 0})
		if err != nil {
			return err
		}
		r.carriers = append(r.carriers, carrier)
		account := ""
		if i == 0 {
			account = ", register: true, register_s: 60, username: audit, password: audit-secret"
		}
		fmt.Fprintf(&file, "  - {name: %s, host: %q, max_calls: 10000%s}\n", name, carrier.Address(), account)
		fmt.Fprintf(&routes, "  - {prefix: %q, trunks: [%s]}\n", prefix, name)
	}
	if r.surger.emergency != nil {
		fmt.Fprintf(&file, "  - {name: emergency, host: %q}\nemergency:\n  - {number: \"911\", trunks: [emergency]}\n", r.surger.emergency.Address())
	}
	fmt.Fprintf(&file, "routes:\n%s  - {prefix: \"+44\", trunks: [carrier1]}\n", &routes)
	r.Client.Log.Add(history.History{Setup: &setup})
	if applied := r.Client.Run(ctx, history.Command{Args: []string{"apply"}, Input: file.String()}); applied.Error != "" {
		return errors.New(applied.Error)
	}
	if r.Services {
		return r.openOffice(ctx)
	}
	return nil
}
