package callstore

import (
	"bytes"
	"testing"

	"stayline/internal/base/codec"
	"stayline/internal/base/keys"
	"stayline/internal/media"
	"stayline/internal/sip/sdp"
)

func TestOnlyTheClusterOpensACallsKeys(t *testing.T) {
	s := newSealer(keys.NewSecret())
	value := codec.Encode(media.SRTP{Suite: sdp.DefaultSuite, LocalKey: "the key itself"})
	sealed := s.seal("a", value, false)
	if opened, err := s.open("a", sealed); bytes.Contains(sealed, []byte("key itself")) || err != nil || !bytes.Equal(opened, value) {
		t.Errorf("%q opens as %q, %v", sealed, opened, err)
	}
	_, byStranger := newSealer(keys.NewSecret()).open("a", sealed)
	_, asAnother := s.open("b", sealed)
	if byStranger == nil || asAnother == nil {
		t.Error("it opens for another cluster or another call")
	}
	if opened, err := s.open("a", value); err != nil || !bytes.Equal(opened, value) {
		t.Error("a value from before the sealing does not open:", err)
	}
}

func TestACallsKeysFollowAChangeOfTheSecret(t *testing.T) {
	old := keys.NewSecret()
	accepting, _ := old.Accept(keys.NewSecret())
	using, _ := accepting.Use()
	retired, _ := using.Retire()
	value := codec.Encode(media.SRTP{Suite: sdp.DefaultSuite, LocalKey: "the key itself"})
	opens := func(opener, saver keys.Secret) bool {
		opened, _ := newSealer(opener).open("a", newSealer(saver).seal("a", value, false))
		return bytes.Equal(opened, value)
	}
	if !opens(accepting, using) || !opens(retired, old) {
		t.Error("a call is lost in the change")
	}
	if opens(old, retired) {
		t.Error("the retired secret opens a new call")
	}
}

func TestAConfidentialCallIsSealedWithoutSRTP(t *testing.T) {
	s, value := newSealer(keys.NewSecret()), codec.Encode("8392057146")
	sealed := s.seal("a", value, true)
	if opened, err := s.open("a", sealed); bytes.Contains(sealed, []byte("8392057146")) || err != nil || !bytes.Equal(opened, value) {
		t.Errorf("%q opens as %q, %v", sealed, opened, err)
	}
}
