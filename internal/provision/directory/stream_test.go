package directory

import (
	"bytes"
	"encoding/json"
	"fmt"
	"reflect"
	"testing"
)

// gauge notes its largest write.
type gauge struct {
	written bytes.Buffer
	largest int
}

func (g *gauge) Write(text []byte) (int, error) {
	g.largest = max(g.largest, len(text))
	return g.written.Write(text)
}

func TestAnExportIsWrittenAndReadInSmallPieces(t *testing.T) {
	file := sample()
	for n := range 5000 {
		file.Tenants[0].Phones = append(file.Tenants[0].Phones, Phone{Extension: fmt.Sprint(50_000 + n), Password: "hush"})
	}
	many, _ := with(t, Open(nil), Change{File: file})
	for _, s := range []*Snapshot{Open(nil), many} {
		for _, complete := range []bool{false, true} {
			var out gauge
			if err := s.WriteExport(&out, complete, func(t Tenant) Tenant { return t }); err != nil || out.largest > writeBytes {
				t.Fatalf("it wrote %d bytes at once: %v", out.largest, err)
			}
			text, plain := out.written.Bytes(), File{Audio: map[string]string{}}
			if err := json.Unmarshal(text, &plain); err != nil || !reflect.DeepEqual(plain, s.Export(complete)) {
				t.Errorf("it wrote %.200s: %v", text, err)
			}
			if read, err := ReadWhole(bytes.NewReader(text)); err != nil || !reflect.DeepEqual(read, plain) {
				t.Errorf("it read something else: %v", err)
			}
		}
	}
}

func TestAnExportThatIsCutShortIsNeverRead(t *testing.T) {
	text := asJSON(sample())
	for length := range text {
		if _, err := ReadWhole(bytes.NewReader(text[:length])); err == nil {
			t.Fatalf("it took %s", text[:length])
		}
	}
}
