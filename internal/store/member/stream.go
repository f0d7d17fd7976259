package member

import (
	"net/http"
	"strings"

	"github.com/klauspost/compress/gzip"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
)

// entriesLevel is the quickest that finds a call's last save again. Higher ones cost twice as much for a tenth less.
const entriesLevel = 2

// compressEntries compresses the stream of log entries that a follower asks for. The leader sends every write to
// every follower, so its link is the first to fill, and calls are much alike. Go's HTTP client offers gzip and
// undoes it unasked, so etcd's side of the stream is unchanged.
func compressEntries(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if strings.HasPrefix(request.URL.Path, rafthttp.RaftStreamPrefix+"/msgapp/") && request.Header.Get("Accept-Encoding") == "gzip" {
			w = &entryStream{ResponseWriter: w}
		}
		next.ServeHTTP(w, request)
	})
}

// entryStream ends only by breaking, so it is never closed.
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
