// Package servertest runs a real mail server and a real S3 server on loopback, for tests. scripts/test installs both.
package servertest

import (
	"encoding/json"
	"io"
	"net"
	"net/http"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"stayline/internal/base/config"
	"stayline/internal/base/nettest"
	"stayline/internal/sip/siptest"
)

const (
	user, password    = "voicemail", "a-long-secret"
	mainPort, webPort = 2525, 8025
)

// Server is a program that can be killed, and started again with its data.
type Server struct {
	t       testing.TB
	ip      netip.Addr
	dir     string
	command func() *exec.Cmd
	ready   string // A URL that answers once it serves.
	running *exec.Cmd
}

func newServer(t testing.TB, program string) *Server {
	if _, err := exec.LookPath(program); err != nil {
		nettest.Lacks(t, "%s is not installed", program)
	}
	s := &Server{t: t, ip: nettest.Loopback24(t).Addr().Next(), dir: t.TempDir()}
	t.Cleanup(s.Kill)
	s.write("password", "\ufeff"+password+"\r\n") // As Notepad saves it.
	return s
}

func (s *Server) path(name string) string { return filepath.Join(s.dir, name) }

func (s *Server) write(name, text string) {
	nettest.Must(s.t, os.WriteFile(s.path(name), []byte(text), 0o600))
}

func (s *Server) at(port uint16) string { return netip.AddrPortFrom(s.ip, port).String() }

// Start returns once the server answers.
func (s *Server) Start() {
	s.running = s.command()
	s.running.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	nettest.Must(s.t, s.running.Start())
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(20 * time.Millisecond) {
		if conn, err := net.Dial("tcp", s.at(mainPort)); err == nil && conn.Close() == nil && get(s.ready) != nil {
			return
		} else if time.Now().After(deadline) {
			s.t.Fatalf("%s does not start: %v", s.running.Path, err)
		}
	}
}

// Signal freezes or thaws the server.
func (s *Server) Signal(signal syscall.Signal) { nettest.Must(s.t, s.running.Process.Signal(signal)) }

// Kill does nothing if the server does not run.
func (s *Server) Kill() {
	if s.running != nil {
		_, _ = s.running.Process.Kill(), s.running.Wait()
		s.running = nil
	}
}

func get(url string) []byte {
	response, err := http.Get(url)
	if err != nil {
		return nil
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil || response.StatusCode != http.StatusOK {
		return nil
	}
	return body
}

// MailServer is Mailpit. Under TLS it wants a password.
type MailServer struct {
	*Server
	Config config.Mail
}

// NewMailServer does not start it.
func NewMailServer(t testing.TB, tls config.MailTLS) MailServer {
	s := newServer(t, "mailpit")
	m := MailServer{s, config.Mail{Host: s.ip.String(), Port: mainPort, TLS: tls, From: "Voicemail <voicemail@pbx.example>"}}
	args := []string{"--smtp", s.at(mainPort), "--listen", s.at(webPort), "--database", s.path("mail.db"), "--max", "0", "--disable-version-check", "--smtp-disable-rdns"}
	if tls != config.MailPlain {
		siptest.WriteCertificate(t, s.path("cert"), s.path("key"), s.ip.String())
		s.write("users", user+":"+password+"\n")
		m.Config.CAFile, m.Config.User, m.Config.PasswordFile = s.path("cert"), user, s.path("password")
		required := map[bool]string{false: "--smtp-require-starttls", true: "--smtp-require-tls"}[tls == config.MailImplicit]
		args = append(args, required, "--smtp-tls-cert", s.path("cert"), "--smtp-tls-key", s.path("key"), "--smtp-auth-file", s.path("users"))
	}
	s.command, s.ready = func() *exec.Cmd { return exec.Command("mailpit", args...) }, "http://"+s.at(webPort)+"/readyz"
	return m
}

// Mail is one that the server has taken, as the server reads it.
type Mail struct {
	ID, MessageID, Subject, Text string
	To, Bcc                      []struct{ Address string }
	Attachments                  []struct{ PartID, ContentType string }
	Sound                        []byte // The first attachment.
}

// Mails returns all of them.
func (m MailServer) Mails() []Mail {
	base := "http://" + m.at(webPort) + "/api/v1/message"
	var listed struct{ Messages []struct{ ID string } }
	nettest.Must(m.t, json.Unmarshal(get(base+"s?limit=10000"), &listed))
	mails := make([]Mail, len(listed.Messages))
	for i, message := range listed.Messages {
		nettest.Must(m.t, json.Unmarshal(get(base+"/"+message.ID), &mails[i]))
		if parts := mails[i].Attachments; len(parts) > 0 {
			mails[i].Sound = get(base + "/" + message.ID + "/part/" + parts[0].PartID)
		}
	}
	return mails
}

// S3Server is MinIO with one empty bucket.
type S3Server struct {
	*Server
	Config config.S3
}

// NewS3Server does not start it.
func NewS3Server(t testing.TB) S3Server {
	s := newServer(t, "minio")
	nettest.Must(t, os.MkdirAll(s.path("data/sounds"), 0o700))
	s.ready = "http://" + s.at(mainPort) + "/minio/health/cluster"
	s.command = func() *exec.Cmd {
		command := exec.Command("minio", "server", "--quiet", "--address", s.at(mainPort), "--certs-dir", s.path("certs"), s.path("data"))
		command.Env = []string{"HOME=" + s.dir, "MINIO_ROOT_USER=" + user, "MINIO_ROOT_PASSWORD=" + password, "MINIO_BROWSER=off", "MINIO_UPDATE=off"}
		return command
	}
	return S3Server{s, config.S3{URL: "http://" + s.at(mainPort) + "/sounds/pbx", AccessKey: user, SecretKeyFile: s.path("password")}}
}

// Objects counts those in the bucket, from the server's own disk.
func (s S3Server) Objects() int {
	found, _ := filepath.Glob(s.path("data/sounds/pbx/*/*.ulaw/xl.meta")) // The pattern is well formed.
	return len(found)
}
