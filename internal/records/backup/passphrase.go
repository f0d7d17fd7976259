package backup

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"filippo.io/age"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

const (
	minPassphrase = 16
	encryptedMark = "age-encryption.org/"
	gzipMark      = "\x1f\x8b"
)

// File is where a backup is kept. With a passphrase it is encrypted, in the format of age.
type File struct {
	Path       string
	passphrase string
	// undecoded is the passphrase with its file's byte-order mark, with which earlier releases encrypted.
	undecoded string
}

// WithPassphraseFrom returns the file with the passphrase on the first line of another.
func (f File) WithPassphraseFrom(path string) (File, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return f, FileError{err}
	}
	if sameFile(path, f.Path) {
		return f, FileError{fmt.Errorf("%s is the backup's own file; keep the passphrase in another", path)}
	}
	line, _, _ := strings.Cut(string(text), "\n")
	if strings.HasPrefix(line, encryptedMark) || strings.HasPrefix(line, gzipMark) {
		return f, FileError{fmt.Errorf("%s is a backup, and no passphrase", path)}
	}
	f.undecoded = strings.TrimSpace(line)
	if text, _, err = transform.Bytes(unicode.BOMOverride(transform.Nop), text); err != nil {
		return f, FileError{fmt.Errorf("%s: %w", path, err)}
	}
	line, _, _ = strings.Cut(string(text), "\n")
	if f.passphrase = strings.TrimSpace(line); len(f.passphrase) < minPassphrase {
		return f, FileError{fmt.Errorf("the passphrase in %s must have at least %d characters", path, minPassphrase)}
	}
	return f, nil
}

func sameFile(a, b string) bool {
	one, err := os.Stat(a)
	other, otherErr := os.Stat(b)
	return err == nil && otherErr == nil && os.SameFile(one, other)
}

// encrypting returns what takes the file's contents, and what must follow the last of them.
func (f File) encrypting(stored io.Writer) (contents io.Writer, finish func() error, _ error) {
	if f.passphrase == "" {
		return stored, func() error { return nil }, nil
	}
	recipient, err := age.NewScryptRecipient(f.passphrase)
	if err != nil {
		return nil, nil, err
	}
	encrypted, err := age.Encrypt(stored, recipient)
	if err != nil {
		return nil, nil, err
	}
	return encrypted, encrypted.Close, nil
}

// decrypting returns the file's contents. One that is not encrypted needs no passphrase, and ignores any.
func (f File) decrypting(file io.Reader) (io.Reader, error) {
	stored := bufio.NewReader(file)
	if mark, _ := stored.Peek(len(encryptedMark)); string(mark) != encryptedMark {
		return stored, nil
	}
	identity, err := age.NewScryptIdentity(f.passphrase)
	if err != nil {
		return nil, FileError{fmt.Errorf("%s is encrypted; give --passphrase-file", f.Path)}
	}
	identities := []age.Identity{identity}
	if earlier, err := age.NewScryptIdentity(f.undecoded); err == nil && f.undecoded != f.passphrase {
		identities = append(identities, earlier)
	}
	contents, err := age.Decrypt(stored, identities...)
	if _, wrong := errors.AsType[*age.NoIdentityMatchError](err); wrong {
		return nil, FileError{fmt.Errorf("%s has another passphrase", f.Path)}
	} else if err != nil {
		return nil, FileError{fmt.Errorf("%s is damaged or cut short: %w", f.Path, err)}
	}
	return contents, nil
}
