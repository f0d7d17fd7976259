package voter

import (
	"log/slog"

	"go.etcd.io/raft/v3"
)

// raftLogger passes Raft's log to ours. Its lines are routine while any member is down, so they are debug lines.
func raftLogger(log *slog.Logger) raft.Logger {
	return &raft.DefaultLogger{Logger: slog.NewLogLogger(log.With("part", "raft").Handler(), slog.LevelDebug)}
}
