package member

import (
	"encoding/binary"
	"net/http"
	"strings"
	"time"

	"github.com/klauspost/compress/gzip"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

const (
	// entriesLevel is the quickest that finds a call's last save again. Higher ones cost twice as much for a tenth less.
	entriesLevel = 2
	// A follower that lacks laggard committed entries gets a heartbeat only this often.
	laggard          = 64
	laggardHeartbeat = 4 * heartbeat

	lengthSize   = 8  // Of the number that precedes each message.
	maxHeartbeat = 96 // Bytes. No longer message is looked at.
)

// spareTheLink wraps the two streams that each other member asks this one for. The leader sends every write to
// every follower, so its link is the first to fill.
func (r *raftServer) spareTheLink(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		switch path := request.URL.Path; {
		case strings.HasPrefix(path, rafthttp.RaftStreamPrefix+"/msgapp/") && request.Header.Get("Accept-Encoding") == "gzip":
			w = &entryStream{ResponseWriter: w}
		case strings.HasPrefix(path, rafthttp.RaftStreamPrefix+"/message/"):
			w = &messageStream{ResponseWriter: w, committed: r.CommittedIndex}
		}
		next.ServeHTTP(w, request)
	})
}

// messageStream drops most heartbeats to a follower that is behind. Every linearizable read is a heartbeat, and
// until the leader has found the end of that follower's log, it follows each answer with the same megabyte of
// entries. Raft bears any loss, and no majority that commits includes such a follower.
type messageStream struct {
	http.ResponseWriter
	committed func() uint64
	streaming bool      // It is not a refusal.
	length    []byte    // Held back until its message is written.
	beat      time.Time // Of the last heartbeat that a laggard was sent.
}

func (s *messageStream) WriteHeader(status int) {
	s.streaming = status == http.StatusOK
	s.ResponseWriter.WriteHeader(status)
}

// Write is given a length and its message in turn. Anything else passes as it is.
func (s *messageStream) Write(data []byte) (int, error) {
	length := s.length
	if s.length = s.length[:0]; len(length) == 0 && len(data) == lengthSize && s.streaming {
		s.length = append(s.length, data...)
		return len(data), nil
	}
	if len(length) > 0 && binary.BigEndian.Uint64(length) == uint64(len(data)) && s.drops(data) {
		return len(data), nil
	}
	if _, err := s.ResponseWriter.Write(length); err != nil {
		return 0, err
	}
	return s.ResponseWriter.Write(data)
}

func (s *messageStream) drops(data []byte) bool {
	var m raftpb.Message
	// etcd's own sign of life is a heartbeat to nobody. Raft's names no commit beyond what the follower is known to hold.
	if len(data) > maxHeartbeat || proto.Unmarshal(data, &m) != nil || m.GetType() != raftpb.MsgHeartbeat || m.GetTo() == 0 ||
		m.GetCommit()+laggard > s.committed() {
		return false
	}
	if time.Since(s.beat) < laggardHeartbeat {
		return true
	}
	s.beat = time.Now()
	return false
}

func (s *messageStream) Flush() { _ = http.NewResponseController(s.ResponseWriter).Flush() }

// entryStream compresses the log, in which calls are much alike. Go's HTTP client offers gzip and undoes it
// unasked, so etcd's side is unchanged. The stream ends only by breaking, and is never closed.
type entryStream struct {
	http.ResponseWriter
	packer *gzip.Writer // nil for a refusal.
}

func (s *entryStream) WriteHeader(status int) {
	if status == http.StatusOK {
		s.Header().Set("Content-Encoding", "gzip")
		s.packer, _ = gzip.NewWriterLevel(s.ResponseWriter, entriesLevel) // The level is valid.
	}
	s.ResponseWriter.WriteHeader(status)
}

func (s *entryStream) Write(data []byte) (int, error) {
	if s.packer == nil {
		return s.ResponseWriter.Write(data)
	}
	return s.packer.Write(data)
}

// Flush leaves an error for the next Write to report.
func (s *entryStream) Flush() {
	if s.packer != nil {
		_ = s.packer.Flush()
	}
	_ = http.NewResponseController(s.ResponseWriter).Flush()
}
