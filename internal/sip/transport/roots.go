package transport

import (
	"log/slog"

	"stayline/internal/base/config"
)

// CheckRoots says why a transport could not start with a file of roots for trunks' certificates.
func CheckRoots(file string) error {
	_, err := loadCertificates(config.SIP{TLSCA: file}, slog.New(slog.DiscardHandler))
	return err
}
