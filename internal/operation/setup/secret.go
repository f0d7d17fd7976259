package setup

import (
	"encoding/pem"
	"errors"
	"os"
	"path/filepath"
	"syscall"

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
	return os.WriteFile(filepath.Join(filepath.Dir(secretPath), authorityFile), roots, 0o644)
}

// ReplaceSecret changes a secret's file all at once, and keeps who may read it.
func ReplaceSecret(path string, secret keys.Secret) error {
	old, err := os.Stat(path)
	if err != nil {
		return err
	}
	file, err := os.CreateTemp(filepath.Dir(path), secretFile)
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	owner := old.Sys().(*syscall.Stat_t)
	_, err = file.WriteString(secret.Reveal() + "\n")
	if err := errors.Join(err, file.Chown(int(owner.Uid), int(owner.Gid)), file.Chmod(old.Mode()), file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := os.Rename(file.Name(), path); err != nil {
		return err
	}
	return writeAuthorities(path, secret)
}
