package setup

import (
	"net/netip"
	"path/filepath"
	"testing"

	"stayline/internal/base/durable/durabletest"
	"stayline/internal/base/keys"
	"stayline/internal/base/nettest"
)

func TestANodesFilesAreOnDiskOnceWritten(t *testing.T) {
	disk := durabletest.Mount(t)
	if disk == nil {
		return
	}
	nodes, err := Found(Options{Machines: three, Fixed: true})
	nettest.Must(t, err)
	folder := filepath.Join(disk.Path, "etc", "stayline")
	_, err = Invitation{keys.NewSecret(), nodes}.Install(filepath.Join(folder, "node.yaml"), []Network{{"inner", netip.MustParsePrefix("10.0.0.3/24")}})
	nettest.Must(t, err)
	disk.ExpectSynced(t, "init")
	nettest.Must(t, ReplaceSecret(filepath.Join(folder, secretFile), keys.NewSecret()))
	disk.ExpectSynced(t, "a change of secret")
}
