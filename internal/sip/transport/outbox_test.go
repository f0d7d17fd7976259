package transport

import (
	"strconv"
	"testing"
	"time"
)

func TestDatagramsLeaveInOrderBeforeTheirAddressIsReleased(t *testing.T) {
	const count = 100
	r := newRig(t, someIP(), Config{})
	phone := r.dial("udp")
	packet := r.greet(phone)
	for i := range count {
		packet.Data = []byte(strconv.Itoa(i))
		r.Send(packet)
	}
	r.Release(r.ip)
	buffer := make([]byte, 16)
	_ = phone.SetReadDeadline(time.Now().Add(patience))
	for i := range count {
		if n, err := phone.Read(buffer); err != nil || string(buffer[:n]) != strconv.Itoa(i) {
			t.Fatalf("datagram %d is %q: %v", i, buffer[:n], err)
		}
	}
}

func TestAWaitingDatagramDoesNotOutliveTheLease(t *testing.T) {
	r := newRig(t, someIP(), Config{})
	phone := r.dial("udp")
	packet := r.greet(phone)
	r.outbox.sending.Lock()
	r.Send(packet)
	r.shut.Store(true)
	r.outbox.sending.Unlock()
	r.outbox.flush()
	r.shut.Store(false)
	if data, err := phone.next(lull); err == nil {
		t.Fatalf("%q passed the shut gate", data)
	}
}

func TestADatagramThatCannotBeSentCostsItsBatchNothing(t *testing.T) {
	const count = 3 * batchSize
	r := newRig(t, someIP(), Config{})
	phone := r.dial("udp")
	packet := r.greet(phone)
	r.outbox.sending.Lock()
	for i := range count {
		if i%7 == 0 {
			packet.Data = make([]byte, maxDatagram)
			r.Send(packet)
		}
		packet.Data = []byte(strconv.Itoa(i))
		r.Send(packet)
	}
	r.outbox.sending.Unlock()
	buffer := make([]byte, 16)
	_ = phone.SetReadDeadline(time.Now().Add(patience))
	for i := range count {
		if n, err := phone.Read(buffer); err != nil || string(buffer[:n]) != strconv.Itoa(i) {
			t.Fatalf("datagram %d is %q: %v", i, buffer[:n], err)
		}
	}
}
