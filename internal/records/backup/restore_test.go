package backup

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"stayline/internal/base/nettest"
	"stayline/internal/provision/directory"
)

// large is several parts of a rehearsal, most of them one tenant's. Its first phone forwards to its last.
func large() directory.File {
	big := directory.Tenant{Name: "big", Domain: "big.test", Music: "tune"}
	for n := range 10_000 {
		long := strings.Repeat("x", 250)
		big.Phones = append(big.Phones, directory.Phone{Extension: fmt.Sprint(10_000 + n), Name: long, AuthUser: long, Realm: long, HA1: strings.Repeat("a", 32)})
	}
	big.Phones[0].Forward = &directory.Forward{Busy: "19999"}
	return directory.File{
		Tenants: []directory.Tenant{big, {Name: "last", Domain: "last.test", Phones: []directory.Phone{{Extension: "100", HA1: strings.Repeat("b", 32)}}}},
		Trunks:  []directory.Trunk{{Name: "carrier", Host: "carrier.test"}},
		Audio:   map[string]string{"tune": "AAA="},
	}
}

// gauge notes the largest buffer that it is read into.
type gauge struct {
	io.Reader
	largest int
}

func (g *gauge) Read(buffer []byte) (int, error) {
	g.largest = max(g.largest, len(buffer))
	return g.Reader.Read(buffer)
}

// save writes a backup of an export that has the music last, as earlier releases send it.
func save(t *testing.T, file directory.File) (path string, largestBuffer int) {
	text, err := json.Marshal(file)
	nettest.Must(t, err)
	path, export := filepath.Join(t.TempDir(), "saved"), &gauge{Reader: bytes.NewReader(text)}
	nettest.Must(t, write(File{Path: path}, func(w *writer) error {
		_, err := w.begin(header{Format: format}, export)
		return err
	}))
	return path, export.largest
}

func TestABackupHoldsLittleOfTheProvisioningAtATime(t *testing.T) {
	if _, largest := save(t, large()); largest > 64<<10 {
		t.Errorf("it read into a buffer of %d bytes", largest)
	}
}

func TestARehearsalGivesWhatWasSaved(t *testing.T) {
	path, _ := save(t, large())
	_, wanted, err := rehearse(t.Context(), File{Path: path})
	nettest.Must(t, err)
	if !reflect.DeepEqual(wanted.Export(true), large()) {
		t.Error("the provisioning differs")
	}
}

func TestAFaultAnywhereIsRefusedBeforeTheClusterIsAsked(t *testing.T) {
	for want, spoil := range map[string]func(*directory.File){
		"phone 100 of last: ha1 must be":                 func(f *directory.File) { f.Tenants[1].Phones[0].HA1 = "short" },
		"phone 10000 of big: there is no phone 19999":    func(f *directory.File) { f.Tenants[0].Phones[9999].Extension = "20000" },
		"phone 10001 of big was given earlier":           func(f *directory.File) { p := &f.Tenants[0].Phones[9998]; p.Extension, p.Name = "10001", "Bob" },
		"tenant last: the domain big.test belongs to":    func(f *directory.File) { f.Tenants[1].Domain = "big.test" },
		"route +1: there is no trunk other":              func(f *directory.File) { f.Routes = []directory.Route{{Prefix: "+1", Trunks: []string{"other"}}} },
		`audio "tune" must be up to ten minutes of 16-b`: func(f *directory.File) { f.Audio["tune"] = "not base64" },
	} {
		file := large()
		spoil(&file)
		path, _ := save(t, file)
		_, err := Restore(t.Context(), nil, File{Path: path}, false, nil)
		if _, refused := errors.AsType[FileError](err); !refused || !strings.Contains(err.Error(), want) {
			t.Errorf("want %q, got %v", want, err)
		}
	}
}
