package agent

import (
	"testing"
	"time"
)

func TestARefusedKeyExcusesPacketsOnlyUntilALaterOfferIsTaken(t *testing.T) {
	theirs, err := newKey("1", "AES_CM_128_HMAC_SHA1_80")
	if err != nil {
		t.Fatal(err)
	}
	packet, err := theirs.EncryptRTP(nil, append([]byte{0x80}, make([]byte, 20)...), nil)
	if err != nil {
		t.Fatal(err)
	}
	var k keys
	now := time.Now()
	k.take(now.Add(-time.Minute))
	k.refuse("a=crypto:1 " + theirs.Suite + " inline:" + theirs.Key + "\r\n")
	if !k.underRefused(packet, now) {
		t.Error("a packet under the key of the last offer counts as forged")
	}
	k.take(now)
	if !k.underRefused(packet, now.Add(time.Second)) || k.underRefused(packet, now.Add(time.Second+time.Millisecond)) {
		t.Error("the key does not lapse 1 s after the next offer")
	}
}
