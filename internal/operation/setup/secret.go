package setup

import (
	"encoding/pem"
	"errors"
	"os"
	"path/filepath"
	"syscall"

	"stayline/internal/base/durable"
	"stayline/internal/base/keys"
	"stayline/internal/operation/admin"
)

// writeAuthorities writes the roots of the API's certificates beside a secret.
func writeAuthorities(secretPath string, secret keys.Secret) error {
	var roots []byte
	for _, accepted := range secret.Accepted() {
		root, err := admin.Authority(accepted)
		if err != nil {
			return err
		}
		roots = append(roots, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: root.Raw})...)
	}
	// They are public, whatever the umask of whoever changes the secret.
	return durable.Write(filepath.Join(filepath.Dir(secretPath), authorityFile), 0o644, func(file *os.File) error {
		_, err := file.Write(roots)
		return errors.Join(err, file.Chmod(0o644))
	})
}

// ReplaceSecret changes a secret's file all at once, and keeps who may read it.
func ReplaceSecret(path string, secret keys.Secret) error {
	old, err := os.Stat(path)
	if err != nil {
		return err
	}
	owner := old.Sys().(*syscall.Stat_t)
	err = durable.Write(path, 0o600, func(file *os.File) error {
		_, err := file.WriteString(secret.Reveal() + "\n")
		return errors.Join(err, file.Chown(int(owner.Uid), int(owner.Gid)), file.Chmod(old.Mode()))
	})
	if err != nil {
		return err
	}
	return writeAuthorities(path, secret)
}
