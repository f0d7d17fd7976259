// Package trial tries what a server needs of its kernel and would otherwise miss only in a takeover or under load.
// Both `doctor` and a starting node run it. It disturbs no running node.
package trial

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"

	"stayline/internal/base/config"
	"stayline/internal/cluster/gate"
	"stayline/internal/media/engine/ring"
	"stayline/internal/sip/tcprepair"
)

// Outcome says how a trial ended.
type Outcome int

// The outcomes.
const (
	Passed    Outcome = iota
	Forbidden         // This process lacks the privilege to try.
	Doubtful          // The trial could not be made, or its failure costs only time.
	Failed
)

// Result is that of one trial. Unless all is well, its message gives the fix.
type Result struct {
	Name    string
	Outcome Outcome
	Message string
}

// Run makes the trials that matter to a server with this configuration.
func Run(ctx context.Context, node config.Node) []Result {
	results := []Result{readingOfTCP(gate.TryTCP(ctx)), adoption(tcprepair.Try(ctx))}
	if node.Addresses.Interface != "" && node.Media.Engine != config.EngineSockets {
		results = append(results, mergedUDP(ring.FindMerging(node.Addresses.Interface)))
	}
	return results
}

func readingOfTCP(err error) Result {
	const name = "gate and TCP"
	switch {
	case err == nil:
		return Result{name, Passed, "the kernel holds back the resets of a server that has died"}
	case errors.Is(err, gate.ErrMisreadsTCP):
		return Result{name, Failed, fmt.Sprintf("%v, so phones on TCP and TLS can lose their connections; update the kernel", err)}
	}
	return untried(name, err)
}

func adoption(err error) Result {
	const name = "adoption"
	switch {
	case err == nil:
		return Result{name, Passed, "the kernel can take a TCP connection over"}
	case errors.Is(err, os.ErrPermission):
		return untried(name, err)
	}
	return Result{name, Doubtful, fmt.Sprintf("the kernel cannot take a TCP connection over (%v), so phones must connect again when "+
		"their address comes here; it needs TCP repair and TCP-MD5, which FIPS mode turns off", err)}
}

func mergedUDP(found []ring.Merging, err error) Result {
	const name = "merged UDP"
	if err != nil {
		return untried(name, err)
	}
	if len(found) == 0 {
		return Result{name, Passed, "the interface passes audio on packet by packet"}
	}
	var commands []string
	for _, m := range found {
		commands = append(commands, fmt.Sprintf("`ethtool -K %s %s off`", m.Interface, m.Feature))
	}
	return Result{name, Failed, "the kernel joins audio packets that arrive together, which garbles them; run " + strings.Join(commands, " and ")}
}

func untried(name string, err error) Result {
	if errors.Is(err, os.ErrPermission) {
		return Result{name, Forbidden, "not tried, since that needs CAP_NET_ADMIN; run this as root"}
	}
	return Result{name, Doubtful, fmt.Sprintf("not tried: %v", err)}
}
