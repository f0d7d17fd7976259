package sdp

import "testing"

func TestOnlySpeechMakesACodecInCommon(t *testing.T) {
	for _, name := range []string{"X-NSE/8000", "NSE/8000", "tone/8000", "v21-event/8000", "v150fw/8000", "cisco-telephone-event/8000", "RED/8000", "ulpfec/8000", "rtx/8000", "CN/16000"} {
		beside := Codec{Type: 100, Name: name}
		if shared := (Codecs{PCMU, beside}).Shared(Codecs{{Type: 18}, beside}); shared != nil {
			t.Errorf("PCMU and G.729 share %v", shared)
		}
		if shared := (Codecs{PCMU, beside}).Shared(Codecs{PCMU, beside}); len(shared) != 2 {
			t.Errorf("%s is left out", name)
		}
		if (Codecs{PCMU}).Understands(Codecs{PCMU, beside}) == (name == "RED/8000") {
			t.Errorf("%s for an end that lacks it", name)
		}
	}
	if unknown := (Codecs{{Type: 100, Name: "X-next/8000"}}); unknown.Shared(unknown) == nil {
		t.Error("a codec that only the ends know does not pass")
	}
}

func TestCodecsAreTheSameOnlyIfEachCanBeReadAsTheOther(t *testing.T) {
	for _, c := range []struct {
		name, params, otherName, otherParams string
		same                                 bool
	}{
		{"AMR-WB/16000", "octet-align=1", "AMR-WB/16000", "octet-align=0", false},
		{"AMR/8000", "mode-set=7; Octet-Align = 1", "AMR/8000", "", false},
		{"AMR/8000", "octet-align=1;crc=1", "AMR/8000", "octet-align=1", false},
		{"AMR/8000", "octet-align=1;robust-sorting=1", "AMR/8000", "octet-align=1", false},
		{"AMR/8000", "octet-align=1;interleaving=4", "AMR/8000", "octet-align=1", false},
		{"G7221/16000", "bitrate=24000", "G7221/16000", "bitrate=32000", false},
		{"AMR/8000/2", "", "AMR/8000", "", false},
		{"AMR/8000", "crc=1", "AMR/8000", "octet-align=1;crc=1", true},
		{"AMR/8000", "interleaving=4", "AMR/8000", "interleaving=8", true},
		{"AMR-WB/16000/1", "octet-align=0;mode-change-capability=2", "amr-wb/16000", "max-red=0", true},
		{"opus/48000/2", "useinbandfec=1", "OPUS/48000/2", "stereo=1", true},
		{"iLBC/8000", "mode=20", "iLBC/8000", "mode=30", true}, // The ends then both use 30 (RFC 3952 §5).
	} {
		for _, number := range []uint8{100, 101} {
			a, b := Codec{Type: 100, Name: c.name, Params: c.params}, Codec{Type: number, Name: c.otherName, Params: c.otherParams}
			if a.Is(b) != c.same || b.Is(a) != c.same {
				t.Errorf("%+v, under 100 and %d", c, number)
			}
		}
	}
}
