package main

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"strconv"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/bench/loopback"
	"stayline/internal/sip"
	"stayline/internal/sip/siptest"
	"stayline/internal/sip/txn"
)

const (
	officeCount = 200
	tick        = 20 * time.Millisecond
)

// office is a share of the phones, with one socket at an address of its own.
type office struct {
	conn    *net.UDPConn
	phones  []*phone
	waiting map[string]*phone // By Call-ID.
	tally   tally
}

type phone struct {
	siptest.Phone
	request []byte
	client  txn.Client
}

type tally struct{ granted, refused, resent int }

func openOffices(network netip.Prefix, addresses []netip.AddrPort) ([]*office, error) {
	offices := make([]*office, officeCount)
	for n := range offices {
		conn, err := loopback.ListenOffice(network, n)
		if err != nil {
			return nil, err
		}
		o := &office{conn: conn, waiting: map[string]*phone{}}
		flow := sip.Flow{Local: addresses[n%len(addresses)], Remote: conn.LocalAddr().(*net.UDPAddr).AddrPort()}
		for i := n; i < *phones; i += officeCount {
			extension, domain := account(i)
			o.phones = append(o.phones, &phone{Phone: siptest.Phone{
				Extension: extension, Domain: domain, Password: password, CallID: strconv.Itoa(i), Flow: flow,
			}})
		}
		offices[n] = o
	}
	return offices, nil
}

// boot starts every phone within bootTime, whatever the servers do.
func (o *office) boot(ctx context.Context) tally {
	start, started := time.Now(), 0
	return o.run(ctx, func() bool {
		for ; started < len(o.phones) && time.Since(start) >= bootTime*time.Duration(started)/time.Duration(len(o.phones)); started++ {
			o.register(o.phones[started])
		}
		return started < len(o.phones)
	})
}

// refresh goes round the phones with one request in flight.
func (o *office) refresh(ctx context.Context, challenged bool) tally {
	end, turn := time.Now().Add(*period), 0
	return o.run(ctx, func() bool {
		more := len(o.phones) > 0 && time.Now().Before(end)
		if more && len(o.waiting) == 0 {
			p := o.phones[turn%len(o.phones)]
			if turn++; challenged {
				p.Challenge = nil
			}
			o.register(p)
		}
		return more
	})
}

// run serves answers and timers until feed has no more to send and nothing waits.
func (o *office) run(ctx context.Context, feed func() (more bool)) tally {
	o.tally = tally{}
	buffer, nextTick := make([]byte, 2048), time.Time{}
	for ctx.Err() == nil && (feed() || len(o.waiting) > 0) {
		if now := time.Now(); now.After(nextTick) {
			nextTick = now.Add(tick)
			_ = o.conn.SetReadDeadline(nextTick)
			o.resend(now)
		}
		if n, err := o.conn.Read(buffer); err == nil {
			o.receive(buffer[:n])
		}
	}
	return o.tally
}

func (o *office) register(p *phone) {
	p.request = p.Register(fmt.Sprintf("Contact: <sip:%s@%s>", p.Extension, p.Flow.Remote), "Expires: 600", "User-Agent: bench")
	p.client, o.waiting[p.CallID] = txn.Start(time.Now(), sipgo.REGISTER, p.CSeq, sip.UDP), p
	o.send(p)
}

// send treats an error as a lost packet.
func (o *office) send(p *phone) { _, _ = o.conn.WriteToUDPAddrPort(p.request, p.Flow.Local) }

func (o *office) resend(now time.Time) {
	for id, p := range o.waiting {
		switch p.client.Tick(now) {
		case txn.Resend:
			o.tally.resent++
			o.send(p)
		case txn.TimedOut:
			o.tally.refused++
			delete(o.waiting, id)
		case txn.Wait:
		}
	}
}

func (o *office) receive(data []byte) {
	message, _ := sip.Parse(data)
	response, ok := message.(*sipgo.Response)
	if !ok {
		return
	}
	switch p := o.waiting[response.CallID().Value()]; {
	case p == nil || !p.client.Matches(response):
	case p.Learn(response):
		o.register(p)
	case response.IsSuccess():
		o.tally.granted++
		delete(o.waiting, p.CallID)
	default:
		o.tally.refused++
		delete(o.waiting, p.CallID)
	}
}
