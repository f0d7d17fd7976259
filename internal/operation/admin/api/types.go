// Package api holds the admin API's messages and its client.
package api

import (
	"net/http"
	"net/netip"
	"strings"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/base/level"
	"stayline/internal/cluster"
	"stayline/internal/provision/directory"
	"stayline/internal/records"
	"stayline/internal/store"
)

// Status is the cluster as one node sees it.
type Status struct {
	Nodes   []Node           `json:"nodes"`
	Trunks  []TrunkState     `json:"trunks"`
	Sites   []Site           `json:"sites,omitempty"`
	Removed []ident.NodeName `json:"removed,omitempty" doc:"Nodes that were removed. A server with such a name would inherit that one's addresses."`
	// Majority is false when the store does not answer. The counts are then missing, and the rest may be stale.
	Majority bool        `json:"majority"`
	Level    level.Level `json:"level" doc:"The cluster stores nothing that is newer than this. Finishing an upgrade raises it."`
	Position
	Troubles []Trouble `json:"troubles,omitempty"`
	Warnings []string  `json:"warnings,omitempty"`
}

// Service is what a tenant may know of the cluster's state.
type Service struct {
	Majority bool `json:"majority" doc:"The answering node reaches a majority of the store."`
	Serving  bool `json:"serving" doc:"A server is known to work."`
}

// Site is a data centre or zone.
type Site struct {
	Name       string `json:"name"`
	Down       bool   `json:"down,omitempty" doc:"All of its nodes are down."`
	Expendable bool   `json:"expendable" doc:"The cluster would survive its loss now."`
	Problem    string `json:"problem,omitempty" doc:"Why it would not."`
}

// Node is one process of the cluster.
type Node struct {
	Name          ident.NodeName `json:"name"`
	Alive         bool           `json:"alive"`
	StoreLeader   bool           `json:"store_leader"`
	Calls         int            `json:"calls"`
	Registrations int            `json:"registrations"`
	Addresses     []netip.Addr   `json:"addresses"`

	State       string            `json:"state" enum:"serving,waiting,draining,drained,up,down" doc:"A waiting node has no lease, or no vote; up is for a node that is only a member."`
	Server      bool              `json:"server"`
	Member      bool              `json:"member"`
	Site        string            `json:"site,omitempty"`
	Rack        string            `json:"rack,omitempty"`
	Segments    []netip.Prefix    `json:"segments,omitempty" doc:"The subnets in which it can announce an address by ARP."`
	Standing    string            `json:"standing,omitempty" enum:"on_probation,steady,unanswered,parted,limping,unfit" doc:"Why a live server is given work or not."`
	Admin       string            `json:"admin,omitempty" doc:"Where the node serves this API."`
	Incarnation ident.Incarnation `json:"incarnation,omitempty" doc:"Missing unless the server is live."`
	Inherited   []netip.Addr      `json:"inherited,omitempty" doc:"Those of its addresses that another server brought."`
	Draining    bool              `json:"draining"`
	Steady      bool              `json:"steady"`
	KernelGate  bool              `json:"kernel_gate"`
	Self        *Self             `json:"self,omitempty" doc:"Missing if the node did not answer in time."`
}

// Self is what a node says of itself.
type Self struct {
	Name         ident.NodeName `json:"name"`
	Build        string         `json:"build"`
	HighestLevel level.Level    `json:"highest_level" doc:"The highest level that its build knows."`
	StartedAt    time.Time      `json:"started_at"`
	Serving      bool           `json:"serving" doc:"It holds a lease and serves its addresses."`
	Waiting      string         `json:"waiting,omitempty" doc:"Why its member does not vote."`
	LacksRecords string         `json:"lacks_records,omitempty" doc:"Why its member does not hold every call record."`
	Site         string         `json:"site,omitempty"`
	Rack         string         `json:"rack,omitempty"`
	MaxCalls     int            `json:"max_calls,omitempty"`
	LeaseMS      int64          `json:"lease_ms"`
	OpenFiles    uint64         `json:"open_files_limit"`
	Provisioning uint64         `json:"provisioning" doc:"The version that it uses."`
	Troubles     []Trouble      `json:"troubles,omitempty"`
	Reseals      bool           `json:"reseals,omitempty" doc:"Its build opens what is stored under a later secret than the first."`
	Secrets      []string       `json:"secrets" doc:"The fingerprint of the cluster secret that it uses and, during a change, of the other that it accepts."`
}

// Page is part of a list.
type Page[T any] struct {
	Items []T    `json:"items"`
	Next  string `json:"next,omitempty" doc:"The cursor of the next page; missing on the last. A page may be short, or empty, before the last."`
}

// Call is a live call.
type Call struct {
	ID        ident.CallID   `json:"id"`
	Tenant    string         `json:"tenant"`
	Owner     ident.NodeName `json:"owner"`
	Epoch     ident.Epoch    `json:"epoch"`
	From      string         `json:"from"`
	To        string         `json:"to"`
	SIPCallID string         `json:"sip_call_id"`
	StartedAt time.Time      `json:"started_at"`
	Answered  bool           `json:"answered"`
	Parties   []string       `json:"parties,omitempty" doc:"Who is in the call besides from and to, such as the phone that has answered for a number."`
	Stranded  bool           `json:"stranded" doc:"Its owner gives no sign of work and no server has taken it over, so it has no audio and may be over."`
}

// Trace is a call's story. One of Call and Record is set.
type Trace struct {
	Call        *Call            `json:"call,omitempty"`
	Record      *records.Record  `json:"record,omitempty"`
	Messages    []Message        `json:"messages" doc:"In order of epoch, then time. Credentials, keys and keypad digits are masked."`
	Unreachable []ident.NodeName `json:"unreachable,omitempty" doc:"Servers that did not answer."`
}

// Owners returns the call's known owners, by epoch.
func (t Trace) Owners() map[ident.Epoch]ident.NodeName {
	owners := map[ident.Epoch]ident.NodeName{}
	for _, m := range t.Messages {
		owners[m.Epoch] = m.Node
	}
	if t.Call != nil {
		owners[t.Call.Epoch] = t.Call.Owner
	} else {
		for _, owner := range t.Record.Owners {
			owners[owner.Epoch] = owner.Node
		}
	}
	return owners
}

// Message is a SIP message as a call's owner sent or received it.
type Message struct {
	At        time.Time      `json:"at"`
	Node      ident.NodeName `json:"node"`
	Epoch     ident.Epoch    `json:"epoch"`
	Sent      bool           `json:"sent"`
	Transport string         `json:"transport"`
	Local     string         `json:"local"`
	Remote    string         `json:"remote"`
	Text      string         `json:"text"`
}

// Registration is one flow of one registered device.
type Registration struct {
	Tenant          string         `json:"tenant"`
	Extension       string         `json:"extension"`
	Contact         string         `json:"contact"`
	Device          string         `json:"device" doc:"The same for all flows of one device."`
	Transport       string         `json:"transport"`
	Source          string         `json:"source" doc:"The address and port that the phone's packets come from."`
	Address         netip.Addr     `json:"address" doc:"The service address that it registered at."`
	Node            ident.NodeName `json:"node" doc:"That address's holder."`
	NAT             bool           `json:"nat"`
	IntervalSeconds int            `json:"interval_s"`
	UserAgent       string         `json:"user_agent"`
	StoredAt        time.Time      `json:"stored_at" doc:"When it last changed. A plain refresh changes nothing."`
}

// TrunkState is what a trunk's owner knows of it.
type TrunkState struct {
	Name    string         `json:"name"`
	Host    string         `json:"host"`
	State   string         `json:"state" enum:"registered,up,unknown,down" doc:"A trunk is unknown if it does not register and no host has ever answered a probe, while it passes to another server, and without a majority."`
	Problem string         `json:"problem,omitempty"`
	Address netip.Addr     `json:"address,omitzero" doc:"The service address that it is pinned to."`
	Owner   ident.NodeName `json:"owner,omitempty"`
	Epoch   ident.Epoch    `json:"epoch"`
}

// Completeness says how far the call records are final.
type Completeness struct {
	Until time.Time `json:"complete_until" doc:"Every call that ended before this has its record. Ask before listing them. Only a restore, or an old disk that returns after members force, adds older ones."`
}

// Changed is the outcome of a change of the provisioning.
type Changed struct {
	Version uint64 `json:"version"`
	directory.Diff
}

// Draining is what a node that is being drained still holds.
type Draining struct {
	Addresses int `json:"addresses"`
	Calls     int `json:"calls"`
	Sounds    int `json:"sounds,omitempty" doc:"The calls of which it has recorded sound that the members have not taken yet."`
}

// Position is a place in the history of ownership, from which /v1/history can go on.
type Position struct {
	// Revision is the root store's, which has the servers and addresses.
	Revision store.Revision `json:"revision"`
	// Sequence numbers the next change of a call, in the ledger.
	Sequence uint64 `json:"sequence"`
}

// Event is one change of ownership. One of Head, Server and Address is set, except that a deleted key has none.
type Event struct {
	Position
	// At is when the answering node learnt of it.
	At      time.Time `json:"at"`
	Key     string    `json:"key"`
	Deleted bool      `json:"deleted,omitempty"`
	// Partial marks each event of the present state but the last. A stream cannot be resumed from it.
	Partial bool             `json:"partial,omitempty"`
	Call    ident.CallID     `json:"call,omitempty"`
	Head    *cluster.Head    `json:"head,omitempty"`
	Server  *cluster.Server  `json:"server,omitempty"`
	Address *cluster.Address `json:"address,omitempty"`
}

// Error is the body of every refusal (RFC 9457).
type Error struct {
	Status int     `json:"status"`
	Title  string  `json:"title"`
	Detail string  `json:"detail"`
	Errors []Cause `json:"errors,omitempty"`
}

// Cause is one mistake in a request.
type Cause struct {
	Location string `json:"location"`
	Message  string `json:"message"`
}

func (e *Error) Error() string {
	lines := []string{e.Detail}
	for _, cause := range e.Errors {
		lines = append(lines, cause.Location+": "+cause.Message)
	}
	return strings.Join(lines, "\n")
}

// GetStatus returns the HTTP status.
func (e *Error) GetStatus() int { return e.Status }

// BadInput reports whether the request itself was wrong.
func (e *Error) BadInput() bool {
	switch e.Status {
	case http.StatusBadRequest, http.StatusNotFound, http.StatusRequestEntityTooLarge, http.StatusUnprocessableEntity:
		return true
	}
	return false
}
