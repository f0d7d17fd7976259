package member

import (
	"os"
	"path/filepath"

	"stayline/internal/base/durable"
)

// order is the path of an empty file by which an operator's command tells the member to do something once.
type order string

func rootOrder(dir string) order { return order(filepath.Join(dir, "force")) }

func ledgerOrder(dir string) order { return order(filepath.Join(dir, "force-ledger")) }

// bindingOrder is the root's to the ledger, once the root has been forced. No majority of the ledger withdraws it.
func bindingOrder(dir string) order { return order(filepath.Join(dir, "force-ledger-with-root")) }

func (o order) give() error { return durable.WriteFile(string(o), nil, 0o600) }

func (o order) given() bool {
	_, err := os.Stat(string(o))
	return err == nil
}

func (o order) clear() error { return durable.Remove(string(o)) }
