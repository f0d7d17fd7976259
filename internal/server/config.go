package server

import (
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/base/config"
	"stayline/internal/base/ident"
	"stayline/internal/base/keys"
	"stayline/internal/base/loop"
	"stayline/internal/base/trouble"
	"stayline/internal/call"
	"stayline/internal/cluster"
	"stayline/internal/cluster/peer"
	"stayline/internal/ledger"
	"stayline/internal/provision/directory"
	"stayline/internal/server/edge"
	"stayline/internal/server/health"
	"stayline/internal/server/holder"
	"stayline/internal/server/spool"
	"stayline/internal/server/standby"
	"stayline/internal/sip"
	"stayline/internal/sip/registrar"
	"stayline/internal/sip/trunk"
	"stayline/internal/sounds"
	"stayline/internal/store"
)

// Config is a server's settings and ports. Callbacks given to ports may be called from any goroutine.
type Config struct {
	Self cluster.Server
	// Own are the addresses that this node brings: their IP, Fixed and Public.
	Own      []cluster.Address
	SIPPort  uint16
	TLSPort  uint16
	MaxCalls int
	Lease    time.Duration
	Move     config.Move
	// SteadyAfter is how long the lease must have held before the server asks for work back.
	SteadyAfter time.Duration
	// WasCutOff says that the node's last incarnation was replaced for being cut off from its phones.
	WasCutOff bool
	// Flaps is the node's, for each of its incarnations in turn.
	Flaps *holder.Flaps
	// Landmarks and Ping are for health.ReachConfig.
	Landmarks *health.Landmarks
	Ping      func(host netip.Addr, answered func())
	// Secret seals the SRTP keys of stored calls.
	Secret  keys.Secret
	CallKey []byte

	Loop        loop.Loop
	Rand        *rand.Rand
	Log         *slog.Logger
	Store       store.Session
	Ledger      *ledger.Session
	Directory   func() directory.Directory
	Guard       edge.Guard
	Relay       holder.Relay
	Addresses   Addresses
	Network     holder.Network // Needed only where moves are slow.
	Trunks      Trunks
	Connections holder.Connections // Nil where there are no sockets.
	Undelivered holder.Undelivered // Likewise.
	SpoolDisk   spool.Disk
	SendSIP     func(sip.Packet)
	SendPeer    func(to ident.Incarnation, message peer.Message)
	Locate      func(phone call.Phone, done func([]registrar.Contact, error))
	// Received counts the messages from phones and carriers, REGISTERs included. It may be nil.
	Received func() uint64
	// Hearing reports whether audio has come from any end in the last second.
	Hearing func() bool
	// Silence says for how long no audio has come to a held address, and how many ends stopped at the start of that.
	Silence func(ip netip.Addr) (length time.Duration, ends int)
	// SamplePhones finds the flows of up to n phones that are registered on the server's addresses.
	SamplePhones func(n int, done func([]sip.Flow))
	Resolve      func(host sip.Host, done func([]netip.AddrPort))
	// AskReplacement asks the grantors to report this server, for the next second.
	AskReplacement func()
	// Vitals measures the links and the machine. Raise names a trouble.
	Vitals func() health.Vitals
	Raise  func(trouble.Kind, string)
	Office Office
	Seal   sounds.Sealer
	// Trace sees each message of a call that this server owns. It may be nil.
	Trace func(id ident.CallID, epoch ident.Epoch, at time.Time, flow sip.Flow, sent bool, message []byte)
}

// Addresses serves the service addresses, and tells how that goes.
type Addresses interface {
	holder.Service
	health.Service
	standby.Service
	// Missing returns the last time in which an address was off its interface while it was held. That has no end while it lasts.
	Missing(ip netip.Addr) (from, to time.Time)
}

// Trunks is the trunk manager.
type Trunks interface {
	call.Trunks
	TakeTurns(from ident.Incarnation, message trunk.Turns)
	// Handle takes the response if it answers a trunk's REGISTER or probe.
	Handle(response *sipgo.Response) bool
	// SetPaused says whether the server is unable to send.
	SetPaused(paused bool)
}
