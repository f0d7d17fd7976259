// Package judge decides whether a run of the lab kept the promises. It works from what endpoints sent and got,
// from the store's history, and from what faulted nodes put on their links; never from a node's own counters.
package judge

import (
	"net/netip"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/cluster"
	"stayline/internal/lab/trace"
	"stayline/internal/queues"
	"stayline/internal/records"
)

// Observed is everything that the lab saw of a run, but for the endpoints' logs.
type Observed struct {
	Start  trace.Time `json:"start"` // Of the warm-up.
	Shares int        `json:"shares"`

	Faults     []Fault     `json:"faults"`
	Isolations []Isolation `json:"isolations"`
	Emissions  []Emission  `json:"emissions"`
	Loans      []Loan      `json:"loans,omitempty"`
	History    []Change    `json:"history"`

	// The cluster's answers after settling.
	Records        []records.Record   `json:"records"`
	Messages       []Message          `json:"messages"`
	Recordings     []*Recording       `json:"recordings,omitempty"`
	Pauses         []Pause            `json:"pauses,omitempty"`
	Queues         []queues.Report    `json:"queues,omitempty"`
	Agents         []queues.Agent     `json:"agents,omitempty"`
	LiveCalls      []ident.CallID     `json:"live_calls"`
	Takeovers      []cluster.Takeover `json:"takeovers"`
	DoubleBindings []Bindings         `json:"double_bindings"` // Of the phones that have more than flows.

	Beginning Beginning `json:"beginning,omitzero"`
	Machine   Machine   `json:"machine,omitzero"`

	Usage    []Usage  `json:"usage"`
	NotRun   []string `json:"not_run"`
	Problems []string `json:"problems"` // Each fails the run, such as a node that exited by itself.
	Notes    []string `json:"notes"`
}

// Beginning is how the cluster was before the warm-up.
type Beginning struct {
	Provisioning time.Duration `json:"provisioning"`       // The time that applying the directory took.
	Lease        time.Duration `json:"lease"`              // The longest of any server.
	Unsteady     string        `json:"unsteady,omitempty"` // Why the lab would have waited longer.
}

// Machine is how the lab's machine fared after the warm-up.
type Machine struct {
	LineLate time.Duration `json:"line_late"` // Of the lines between sites, at worst.
	// HostLate is the longest that a virtual machine's host withheld one core, and Withheld the sum over all cores.
	HostLate time.Duration `json:"host_late"`
	Withheld time.Duration `json:"withheld"`
	// The shares of the time in which the nodes' cores, and the lab's, were not idle.
	NodesBusy float64 `json:"nodes_busy"`
	LabBusy   float64 `json:"lab_busy"`
}

// Message is one that a mailbox has.
type Message struct {
	Call ident.CallID `json:"call"`
	// Packets counts those in its file by the call that sent them, as trace.CallID.Recorded gives that.
	Packets map[trace.CallID]int `json:"packets"`
}

// Fault is what became of one of the scenario's faults.
type Fault struct {
	ID    string           `json:"id"`
	Nodes []ident.NodeName `json:"nodes"`
	// Across are the nodes at the other end of a link between sites that it cut. Either end may be the one to go.
	Across []ident.NodeName `json:"across,omitempty"`
	At     trace.Time       `json:"at"`
	// End is when the fault was ended, or At for a crash that has no length.
	End trace.Time `json:"end"`
	// Repaired is when all its nodes were back; zero if they never were.
	Repaired trace.Time `json:"repaired"`
	// Stopped lists further servers, which it left without a majority.
	Stopped []ident.NodeName `json:"stopped,omitempty"`
	// Probed is the number of registrations that its nodes held, if their phones were to be called.
	Probed int `json:"probed,omitempty"`
}

// Bindings are all that the cluster holds for one phone's extension.
type Bindings struct {
	Phone int `json:"phone"`
	// Devices has an entry for each binding: the cluster's name for the device that it is of.
	Devices []string `json:"devices"`
}

// Usage is what a process of the run used. For a node, it is that of its last process.
type Usage struct {
	Process string  `json:"process"`
	CPU     float64 `json:"cpu_s"`
	PeakMB  int     `json:"peak_mb,omitempty"`
}

// Isolation is a stretch in which a server certainly could not renew its lease.
type Isolation struct {
	Node ident.NodeName `json:"node"`
	From trace.Time     `json:"from"`
	To   trace.Time     `json:"to"`
	// Lengthened is the longer lease that the server had logged asking for just before, if any.
	Lengthened time.Duration `json:"lengthened,omitempty"`
}

// Emission is a close run of packets that only a server with a lease may send: anything from a service
// address, and audio to other servers.
type Emission struct {
	Node     ident.NodeName `json:"node"`
	Source   netip.Addr     `json:"source"`
	Protocol string         `json:"protocol"`
	From     trace.Time     `json:"from"`
	To       trace.Time     `json:"to"`
	Packets  int            `json:"packets"`
}

// Change is one entry of the store's history, in order of revision. Exactly one of its pointers is set.
type Change struct {
	At      trace.Time `json:"at"` // When the lab heard of it, so never before it happened.
	Call    *Ownership `json:"call,omitempty"`
	Server  *Server    `json:"server,omitempty"`
	Address *Holding   `json:"address,omitempty"`
}

// Ownership says who owns a call.
type Ownership struct {
	ID    ident.CallID      `json:"id"`
	Owner ident.Incarnation `json:"owner"`
	Epoch ident.Epoch       `json:"epoch"`
	Gone  bool              `json:"gone,omitempty"`
}

// Server says that an incarnation has joined or been fenced.
type Server struct {
	Incarnation ident.Incarnation `json:"incarnation"`
	Name        ident.NodeName    `json:"name"`
	Fenced      bool              `json:"fenced,omitempty"`
}

// Holding says who holds a service address.
type Holding struct {
	IP      netip.Addr        `json:"ip"`
	Holder  ident.Incarnation `json:"holder"`
	Epoch   ident.Epoch       `json:"epoch"`
	Planned bool              `json:"planned,omitempty"`
}
