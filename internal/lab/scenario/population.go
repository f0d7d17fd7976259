package scenario

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"time"
)

// Population is everyone in a scenario. The same scenario always gives the same one, in every process.
// Its parts refer to each other by index, and each list but Phones is in order of rank.
type Population struct {
	Tenants []Tenant
	Phones  []Phone
	Numbers []Number
	Trunks  []Trunk
	Queues  []Queue

	scenario *Scenario
}

// Tenant is one customer.
type Tenant struct {
	Name, Domain string
	CallWeight   float64 // Its share of calls.
	Phones       []int
	Groups       []Group
	// A carrier's call to ForwardNumber goes out again to ForwardTo, on ForwardTrunk. Empty if the mix has no such calls.
	ForwardNumber, ForwardTo string
	ForwardTrunk             int
}

// Group rings all its members at once.
type Group struct {
	Extension, Number string
	Members           []int
}

// Transport is how a phone signals.
type Transport string

// The values of Transport.
const (
	UDP Transport = "udp"
	TCP Transport = "tcp"
	TLS Transport = "tls"
	WSS Transport = "wss"
)

// Phone is one device on one extension.
type Phone struct {
	Index, Tenant       int
	Extension, Password string
	Direct              string // A public number that rings this phone, and its caller ID.
	Server              int    // Where it first connects.
	SecondServer        int    // Where its second flow goes; -1 if it has none.
	Slot                int    // Which of a server's addresses it uses, modulo their number.
	Transport           Transport
	Agent               bool
	NAT, SRTP, IPv6     bool
	RTT                 time.Duration
	Quirks              Quirks
}

// Flows is the number of the phone's connections, or 1 on UDP.
func (p Phone) Flows() int {
	if p.SecondServer >= 0 {
		return 2
	}
	return 1
}

// Quirks are the ways in which one endpoint is awkward.
type Quirks struct {
	StrictSource, FollowsAnySource, SlowReinvite, SilenceSuppression bool
	LateOffer, NearWrap, ObeysStaleCSeq, OutboundProxyOnly           bool
	NoReplaces, IgnoresOptions, RTCP, SessionTimer                   bool
	ReliableProvisional, NATRebinds, Challenges, SlowReconnect       bool
	LargeMessages                                                    bool
}

// Number is a public number. It rings Phone; while that is busy, callers dial the Direct number
// of another idle phone of the tenant.
type Number struct {
	Number               string
	Tenant, Phone, Trunk int
	Weight               float64 // Its share of inbound calls.
}

// Trunk is one carrier.
type Trunk struct {
	Index              int
	Name               string
	Weight             float64 // Its share of carrier calls.
	Registers          bool    // It has a single registration, and takes calls only from there.
	Username, Password string
	Prefix             string // Numbers that start with it, and have seven digits more, are routed to this trunk.
	Server, Slot       int    // The address to which it is pinned, as for a Phone.
	RTT                time.Duration
	Quirks             Quirks
}

// Populate derives the population from the scenario's seed.
func Populate(s *Scenario) *Population {
	p := &Population{scenario: s}
	random := rand.New(rand.NewPCG(s.Seed, 0))
	p.addTrunks(random)
	p.addPhones(random)
	p.addGroups(random)
	p.addNumbers(random)
	p.addQueues(random)
	return p
}

func (p *Population) addTrunks(random *rand.Rand) {
	s := p.scenario
	servers := s.ServerSkew.Weights(s.Servers)
	// A few trunks are too few to draw, so each goes where the most traffic is still missing.
	for i, weight := range s.TrunkSkew.Weights(s.Trunks) {
		server := neediest(servers, weight)
		name := fmt.Sprintf("carrier%d", i+1)
		p.Trunks = append(p.Trunks, Trunk{
			Index: i, Name: name, Weight: weight, Registers: i < s.SingleRegistrationTrunks,
			Username: name, Password: password(random), Prefix: outboundPrefix(i),
			Server: server, Slot: random.IntN(1 << 16),
			RTT: s.Network.EndpointRTT.Draw(random).Duration(), Quirks: s.Quirks.draw(random),
		})
	}
}

// neediest gives weight to the item that lacks most, and returns its index.
func neediest(lacking []float64, weight float64) int {
	best := 0
	for i := range lacking {
		if lacking[i] > lacking[best] {
			best = i
		}
	}
	lacking[best] -= weight
	return best
}

func (p *Population) addPhones(random *rand.Rand) {
	s := p.scenario
	servers := deal(s.Phones, s.ServerSkew.Weights(s.Servers), random)
	transports := NewPicker([]float64{s.Transports.UDP, s.Transports.TCP, s.Transports.TLS, s.Transports.WSS})
	callWeights := s.TenantCallSkew.Weights(s.Tenants)
	least := min(2, s.Phones/s.Tenants) // So that the smallest tenant can make an internal call.
	for t, extra := range apportion(s.Phones-least*s.Tenants, s.TenantSkew.Weights(s.Tenants)) {
		name := fmt.Sprintf("tenant%d", t+1)
		tenant := Tenant{Name: name, Domain: name + ".lab.test", CallWeight: callWeights[t]}
		for n := range least + extra {
			i := len(p.Phones)
			phone := Phone{
				Index: i, Tenant: t, Extension: strconv.Itoa(1000 + n), Password: password(random),
				Direct: publicNumber(directArea, i), Server: servers[i], SecondServer: -1, Slot: random.IntN(1 << 16),
				Transport: []Transport{UDP, TCP, TLS, WSS}[transports.Pick(random)],
				NAT:       random.Float64() < s.NATShare, SRTP: random.Float64() < s.SRTPShare,
				RTT: s.Network.EndpointRTT.Draw(random).Duration(), Quirks: s.Quirks.draw(random),
			}
			if random.Float64() < s.SecondFlowShare && phone.Transport != UDP && s.Servers > 1 {
				phone.SecondServer = s.secondServer(phone.Server, random.IntN(s.Servers-1))
			}
			phone.IPv6 = s.IPv6Share > 0 && random.Float64() < s.IPv6Share
			tenant.Phones = append(tenant.Phones, i)
			p.Phones = append(p.Phones, phone)
		}
		p.Tenants = append(p.Tenants, tenant)
	}
}

// addGroups divides each tenant's phones into groups of three to eight, and gives it a forwarded number.
func (p *Population) addGroups(random *rand.Rand) {
	s := p.scenario
	trunks := NewPicker(s.TrunkSkew.Weights(s.Trunks))
	groups := 0
	for t := range p.Tenants {
		tenant := &p.Tenants[t]
		for rest := tenant.Phones; s.CallMix.RingGroup > 0 && len(rest) >= 3; groups++ {
			size := min(3+random.IntN(6), len(rest))
			tenant.Groups = append(tenant.Groups, Group{
				Extension: strconv.Itoa(1000 + len(tenant.Phones) + len(tenant.Groups)),
				Number:    publicNumber(groupArea, groups), Members: rest[:size],
			})
			rest = rest[size:]
		}
		if s.CallMix.Forwarded > 0 && s.Trunks > 0 {
			tenant.ForwardTrunk = trunks.Pick(random)
			tenant.ForwardNumber = publicNumber(forwardArea, t)
			tenant.ForwardTo = fmt.Sprintf("%s%07d", p.Trunks[tenant.ForwardTrunk].Prefix, lastSubscriber-t)
		}
	}
}

// addNumbers deals numbers to tenants and trunks so that inbound calls follow their skews too.
func (p *Population) addNumbers(random *rand.Rand) {
	s := p.scenario
	tenants, trunks := s.TenantCallSkew.Weights(s.Tenants), s.TrunkSkew.Weights(s.Trunks)
	for i, weight := range s.NumberSkew.Weights(s.Numbers) {
		number := Number{Number: publicNumber(numberArea, i), Tenant: neediest(tenants, weight), Weight: weight}
		phones := p.Tenants[number.Tenant].Phones
		number.Phone = phones[random.IntN(len(phones))]
		if s.Trunks > 0 {
			number.Trunk = neediest(trunks, weight)
		}
		p.Numbers = append(p.Numbers, number)
	}
}

func (q QuirkShares) draw(random *rand.Rand) Quirks {
	has := func(share float64) bool { return random.Float64() < share }
	quirks := Quirks{
		SlowReinvite: has(q.SlowReinvite), SilenceSuppression: has(q.SilenceSuppression), LateOffer: has(q.LateOffer),
		NearWrap: has(q.NearWrap), ObeysStaleCSeq: has(q.ObeysStaleCSeq), OutboundProxyOnly: has(q.OutboundProxyOnly),
	}
	// One draw for the two source rules, which contradict each other.
	source := random.Float64()
	quirks.StrictSource, quirks.FollowsAnySource = source < q.StrictSource, source >= 1-q.FollowsAnySource
	// A quirk that a scenario leaves out takes no draw, so its seed keeps its population.
	optional := func(share float64) bool { return share > 0 && has(share) }
	quirks.NoReplaces, quirks.IgnoresOptions, quirks.RTCP = optional(q.NoReplaces), optional(q.IgnoresOptions), optional(q.RTCP)
	quirks.SessionTimer, quirks.ReliableProvisional = optional(q.SessionTimer), optional(q.ReliableProvisional)
	quirks.NATRebinds, quirks.Challenges = optional(q.NATRebinds), optional(q.Challenges)
	quirks.SlowReconnect, quirks.LargeMessages = optional(q.SlowReconnect), optional(q.LargeMessages)
	return quirks
}

func password(random *rand.Rand) string { return "p" + strconv.FormatUint(random.Uint64(), 36) }

// Tenants' numbers are North American, with area codes that the plan keeps unassigned (N9X).
const (
	directArea      = 290
	numberArea      = 291
	groupArea       = 292
	forwardArea     = 293
	menuArea        = 294
	mailboxArea     = 295
	firstSubscriber = 2_000_000
	lastSubscriber  = 9_999_999
)

func publicNumber(area, n int) string { return fmt.Sprintf("+1%d%07d", area, firstSubscriber+n) }

func outboundPrefix(trunk int) string { return fmt.Sprintf("+1%03d", 300+trunk) }

// secondServer returns the nth of the other servers. If addresses are lost with their site, it passes on to one in
// another site, as an operator's DNS would. Servers are dealt to the sites in turn.
func (s *Scenario) secondServer(first, n int) int {
	second, sites := (first+1+n)%s.Servers, s.Network.Sites
	for s.Addresses == Fixed && sites > 1 && second%sites == first%sites {
		second = (second + 1) % s.Servers
	}
	return second
}
