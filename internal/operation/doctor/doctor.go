// Package doctor checks whether a machine is fit to be the node that a configuration describes.
package doctor

import (
	"context"
	"crypto/tls"
	"fmt"
	"slices"
	"strings"
	"time"

	"stayline/internal/base/config"
	"stayline/internal/base/ident"
	"stayline/internal/operation/admin/api"
)

// Level says how bad a finding is.
type Level string

// The levels.
const (
	OK      Level = "ok"
	Warning Level = "warning"
	Failure Level = "failure"
)

// Finding is the outcome of one check. Unless all is well, its message gives the fix.
type Finding struct {
	Level   Level  `json:"level"`
	Check   string `json:"check"`
	Message string `json:"message"`
}

type exam struct {
	node     config.Node
	running  *api.Self // Nil unless the node answers.
	status   api.Status
	findings []Finding
}

func (e *exam) note(level Level, check, message string, args ...any) {
	e.findings = append(e.findings, Finding{level, check, fmt.Sprintf(message, args...)})
}

// Examine runs every check. It disturbs no running node: it asks that node instead.
func Examine(ctx context.Context, configFile string, node config.Node, client *api.Client) []Finding {
	e := &exam{node: node}
	asking, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	own := client.At(node.Endpoint.For(ident.Admin).String())
	if self, err := api.Fetch[api.Self](asking, own, api.Request{Path: "/v1/self"}); err == nil {
		e.running = &self
		e.status, _ = own.Status(asking) // Without it, the checks that need it say less.
	}
	e.files(configFile)
	free := e.ports()
	e.openFiles()
	e.disk()
	e.encryption(blockDevices)
	e.roundTrips(ctx, e.nodes(ctx, client))
	if node.Server {
		e.kernelGate(free)
		e.trials(ctx)
		e.addresses()
		e.segment()
		e.certificate()
	}
	e.cluster()
	e.sites()
	e.troubles()
	e.provisioning(ctx, own)
	return e.findings
}

// nodes asks any other node while this one does not run, since the members in its file may have been replaced.
func (e *exam) nodes(ctx context.Context, client *api.Client) []api.Node {
	if e.running != nil {
		return e.status.Nodes
	}
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	status, _ := client.Status(ctx) // Without it, the file's members are tried.
	return status.Nodes
}

// troubles passes on what the running nodes have found themselves. This node's own need no store.
func (e *exam) troubles() {
	troubles := e.status.Troubles
	if e.running != nil {
		others := slices.DeleteFunc(slices.Clone(troubles), func(t api.Trouble) bool { return t.Node == e.node.Name })
		troubles = slices.Concat(e.running.Troubles, others)
	}
	for _, t := range troubles {
		e.note(Failure, t.Kind, "%s", t)
	}
}

func (e *exam) certificate() {
	const check, soon = "certificate", 14 * 24 * time.Hour
	if e.node.SIP.TLSCert == "" {
		return
	}
	switch pair, err := tls.LoadX509KeyPair(e.node.SIP.TLSCert, e.node.SIP.TLSKey); {
	case err != nil:
		e.note(Failure, check, "%v; check sip.tls_cert and sip.tls_key", err)
	case time.Until(pair.Leaf.NotAfter) < 0:
		e.note(Failure, check, "it expired on %s; renew it", pair.Leaf.NotAfter.Format(time.DateOnly))
	case time.Until(pair.Leaf.NotAfter) < soon:
		e.note(Warning, check, "it expires on %s; renew it", pair.Leaf.NotAfter.Format(time.DateOnly))
	default:
		e.note(OK, check, "valid until %s", pair.Leaf.NotAfter.Format(time.DateOnly))
	}
}

func (e *exam) cluster() {
	const check = "cluster"
	if len(e.status.Nodes) == 0 {
		return
	}
	var down []ident.NodeName
	var builds, notVoting []string
	members := 0
	for _, node := range e.status.Nodes {
		if !node.Alive {
			down = append(down, node.Name)
		}
		if node.Self != nil && !slices.Contains(builds, node.Self.Build) {
			builds = append(builds, node.Self.Build)
		}
		if node.Member {
			members++
		}
		if node.Member && e.node.Member && node.Name != e.node.Name && node.Admin == e.node.Endpoint.For(ident.Admin).String() {
			e.note(Failure, check, "the member at %v is called %s, not %s; write that name again, or first run `stayline members remove %[2]s`", e.node.Endpoint, node.Name, e.node.Name)
			return
		}
		if node.Self != nil && node.Self.Waiting != "" {
			notVoting = append(notVoting, fmt.Sprintf("%s does not vote: %s", node.Name, node.Self.Waiting))
		}
		if e.status.Majority && node.Self != nil && node.Self.LacksRecords != "" {
			e.note(Warning, check, "%s does not hold every call record: %s", node.Name, node.Self.LacksRecords)
		}
	}
	switch {
	case !e.status.Majority && len(notVoting) > 0:
		e.note(Failure, check, "the store has no majority; %s", strings.Join(notVoting, "; "))
	case !e.status.Majority:
		e.note(Failure, check, "the store has no majority; start %v", down)
	case len(down) > 0:
		e.note(Warning, check, "%v are down; start them, or replace them under the same names", down)
	case len(notVoting) > 0:
		e.note(Warning, check, "%s", strings.Join(notVoting, "; "))
	case members < 3:
		e.note(Warning, check, "with %d members the store survives no loss; add members with `stayline invite --member`", members)
	case len(builds) > 1:
		e.note(Warning, check, "the nodes run the builds %v; finish the upgrade", builds)
	default:
		e.note(OK, check, "%d nodes are up, and %d of them vote", len(e.status.Nodes), members)
	}
}
