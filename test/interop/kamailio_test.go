package interop

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"stayline/internal/base/config"
	"stayline/internal/base/ident"
	"stayline/internal/base/nettest"
	"stayline/internal/operation/admin/api"
	"stayline/internal/provision/directory"
)

// register is a REGISTER that passed Kamailio's authentication, with the contacts that it held afterwards.
type register struct {
	cseq                   int
	saved                  bool
	source, count, contact string
}

var verdict = regexp.MustCompile(`verdict cseq=(\d+) source=(\S+) saved=(\w+) count=(\S+) contact=(\S*)\n`)

func registers(kamailio *client) (all []register) {
	for _, match := range verdict.FindAllStringSubmatch(string(kamailio.log()), -1) {
		cseq, err := strconv.Atoi(match[1])
		nettest.Must(kamailio.t, err)
		all = append(all, register{cseq: cseq, source: match[2], saved: match[3] == "yes", count: match[4], contact: match[5]})
	}
	return all
}

func TestKamailioNeverHoldsTwoContactsOrAStaleOne(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		mode      config.AddressMode
		transport string
	}{{config.ModeARP, "udp"}, {config.ModeFixed, "udp"}, {config.ModeARP, "tcp"}} {
		t.Run(string(c.mode)+"_"+c.transport, func(t *testing.T) {
			if !isolated(t, "kamailio") {
				return
			}
			s := newSite(t, c.mode)
			carrier := s.newClient("kamailio")
			carrier.render("kamailio.cfg", "kamailio.cfg", map[string]any{"IP": carrier.IP, "Password": password})
			carrier.run("kamailio", "-f", carrier.path("kamailio.cfg"), "-DD", "-E", "-Y", carrier.Dir, "-w", carrier.Dir)
			// A refresh each second gives a stale owner every chance to send one.
			s.apply(directory.File{Trunks: []directory.Trunk{
				{Name: "one", Host: carrier.IP.String(), Transport: c.transport, Register: true, RegisterSeconds: 2, Username: "acme", Password: password},
			}})
			trunk := s.registeredAt(carrier, 0)
			for _, strike := range []fault{freeze, partition, kill, lose} {
				s.whole()
				strike(s, s.hostOf(trunk.Owner))
				trunk = s.registeredAt(carrier, trunk.Epoch)
			}
			last := 0
			for _, r := range registers(carrier) {
				if r.cseq < last || !r.saved || r.count != "1" || !strings.Contains(r.contact, "@"+r.source+":") {
					t.Errorf("after CSeq %d: %+v", last, r)
				}
				last = r.cseq
			}
		})
	}
}

// registeredAt waits until the trunk has a later epoch, under which the carrier has taken three refreshes.
func (s *site) registeredAt(carrier *client, after ident.Epoch) (trunk api.TrunkState) {
	s.t.Helper()
	eventually(s.t, fmt.Sprint("the trunk is registered under an epoch above ", after), func() bool {
		status, err := s.api.Status(s.t.Context())
		if err != nil || len(status.Trunks) != 1 {
			return false
		}
		trunk = status.Trunks[0]
		refreshes := 0
		for _, r := range registers(carrier) {
			if ident.Epoch(r.cseq>>16) == trunk.Epoch && r.source == trunk.Address.String() {
				refreshes++
			}
		}
		return trunk.State == "registered" && trunk.Epoch > after && refreshes >= 3
	})
	return trunk
}
