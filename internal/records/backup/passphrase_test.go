package backup

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"stayline/internal/base/nettest"
)

func TestAPassphraseIsTheTextThatItsFileShows(t *testing.T) {
	const text = "a passphrase that is long enough"
	from := func(content string) File {
		path := filepath.Join(t.TempDir(), "passphrase")
		nettest.Must(t, os.WriteFile(path, []byte(content), 0o600))
		file, err := File{}.WithPassphraseFrom(path)
		nettest.Must(t, err)
		return file
	}
	wide, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(text + "\r\n")
	nettest.Must(t, err)
	marked := "\ufeff" + text
	for _, saved := range []string{marked + "\r\n", wide} {
		if got := from(saved).passphrase; got != text {
			t.Errorf("%q is read as %q", saved, got)
		}
	}

	var earlier bytes.Buffer
	_, finish, err := File{passphrase: marked}.encrypting(&earlier)
	nettest.Must(t, err)
	nettest.Must(t, finish())
	if _, err := from(marked).decrypting(&earlier); err != nil {
		t.Errorf("a backup of an earlier release: %v", err)
	}
}
