package member

import (
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"math"
	"net/url"
	"os"
	"time"

	bolt "go.etcd.io/bbolt"
	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/config"
	"go.etcd.io/etcd/server/v3/features"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.uber.org/zap"
	"golang.org/x/sys/unix"

	"stayline/internal/base/ident"
	"stayline/internal/store"
	"stayline/internal/store/etcd"
	"stayline/internal/store/replica/voter"
)

const (
	// Raft's own timeouts are a calm last resort, and the same in both logs. Elections are started by replaceLeader.
	heartbeat     = voter.Heartbeat
	electionTicks = voter.ElectionTicks

	// etcd compacts its log to this far behind what it has applied, or to index 1, and only then tells Raft what
	// that is. A campaign in between looks for the compacted entries, and Raft gives up. So a restart must replay
	// fewer entries than this, and never the first, and no campaign is started after a longer leap.
	catchUpEntries = 5000
	snapshotEvery  = catchUpEntries / 2

	quota      = 8 << 30
	maxMembers = 9
)

func init() {
	// A member keeps two segments allocated, and reads the last ones twice at each start.
	wal.SegmentSizeBytes = 16 << 20
}

func (m *rootLog) settings(plan plan, log *zap.Logger) config.ServerConfig {
	urls := func(endpoint ident.Endpoint, service ident.Service) types.URLs {
		return types.URLs{url.URL{Scheme: "https", Host: endpoint.For(service).String()}}
	}
	initial := types.URLsMap{}
	for _, member := range plan.founders {
		initial[string(member.Name)] = urls(member.Endpoint, ident.StorePeer)
	}
	return config.ServerConfig{
		Name:                string(m.self.Name),
		ClientURLs:          urls(m.self.Endpoint, ident.StoreClient),
		PeerURLs:            urls(m.self.Endpoint, ident.StorePeer),
		DataDir:             plan.path,
		InitialPeerURLsMap:  initial,
		InitialClusterToken: plan.founding,
		NewCluster:          plan.founding != "",
		ForceNewCluster:     plan.alone,
		MaxLearners:         maxMembers,

		TickMs:           uint(heartbeat.Milliseconds()),
		ElectionTicks:    electionTicks,
		PreVote:          true,
		BootstrapTimeout: 10 * time.Millisecond, // The founders have been asked already.

		SnapshotCount:          snapshotEvery,
		SnapshotCatchUpEntries: catchUpEntries,
		MaxSnapFiles:           2,
		MaxWALFiles:            2,
		QuotaBackendBytes:      quota,
		// No write applies while the database file is synced, and the log has made each durable already.
		// The limit bounds that pause, and the buffer of unsynced changes that every read copies.
		BackendBatchInterval: time.Minute, // See keepSaving.
		BackendBatchLimit:    2000,
		BackendFreelistType:  bolt.FreelistMapType,
		// A compaction stops writes for some 7 ms for each thousand keys. With etcd's own 10 ms between those,
		// a busy store would fall behind meanwhile.
		CompactionSleepInterval: 20 * time.Millisecond,
		// Limits on nested transactions add up, and each operation has its framing.
		MaxTxnOps:            4 * store.MaxOps,
		MaxRequestBytes:      2 * store.MaxBytes,
		MaxConcurrentStreams: math.MaxUint32,

		WatchProgressNotifyInterval: 5 * time.Second,
		WarningApplyDuration:        time.Hour, // The warnings would print stored values.
		WarningUnaryRequestDuration: time.Hour,
		AuthToken:                   "simple",
		BcryptCost:                  10,
		Metrics:                     "basic",
		V2Deprecation:               config.V2DeprDefault,
		ServerFeatureGate:           features.NewDefaultServerFeatureGate(string(m.self.Name), log),
		Logger:                      log,
	}
}

// peerTLS gives etcd the node's keys, which it takes only as files, in files that exist only in memory.
func (r *raftServer) peerTLS(node *etcd.Client) (transport.TLSInfo, error) {
	authorities, err := node.Authorities()
	if err != nil {
		return transport.TLSInfo{}, err
	}
	config := node.TLS()
	certificate := config.Certificates[0]
	key, err := x509.MarshalPKCS8PrivateKey(certificate.PrivateKey)
	if err != nil {
		return transport.TLSInfo{}, err
	}
	info := transport.TLSInfo{MinVersion: config.MinVersion, LocalAddr: node.Self().Endpoint.Addr().String()}
	var roots []byte
	for _, authority := range authorities {
		roots = append(roots, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: authority.Raw})...)
	}
	for path, text := range map[*string][]byte{
		&info.CertFile:      pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate.Certificate[0]}),
		&info.TrustedCAFile: roots,
		&info.KeyFile:       pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}),
	} {
		fd, err := unix.MemfdCreate("store-tls", unix.MFD_CLOEXEC)
		if err != nil {
			return info, err
		}
		*path = fmt.Sprintf("/proc/self/fd/%d", fd)
		file := os.NewFile(uintptr(fd), *path)
		r.files = append(r.files, file)
		if _, err := file.Write(text); err != nil {
			return info, err
		}
	}
	return info, nil
}
