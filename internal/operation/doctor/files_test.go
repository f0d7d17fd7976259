package doctor

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"stayline/internal/base/config"
	"stayline/internal/base/nettest"
)

func TestAFileThatOnlyRootCanReadFails(t *testing.T) {
	if os.Geteuid() != 0 {
		nettest.Lacks(t, "only root can give a folder to another user")
	}
	const nobody = 65534
	dir := t.TempDir()
	file, key, data := filepath.Join(dir, "node.yaml"), filepath.Join(dir, "sip.key"), filepath.Join(dir, "data")
	if err := errors.Join(os.Chmod(filepath.Dir(dir), 0o755), os.Chmod(dir, 0o755), os.WriteFile(file, nil, 0o600), os.Chmod(file, 0o644),
		os.WriteFile(key, nil, 0o600), os.Mkdir(data, 0o700), os.Chown(data, nobody, nobody)); err != nil {
		t.Fatal(err)
	}
	e := &exam{node: config.Node{DataDir: data, SIP: config.SIP{TLSKey: key}}}
	e.files(file)
	if err := os.Chown(key, nobody, nobody); err != nil {
		t.Fatal(err)
	}
	e.files(file)
	if got := e.findings; got[0].Level != Failure || !strings.Contains(got[0].Message, "sip.key: permission denied") || got[1].Level != OK {
		t.Errorf("%+v", got)
	}
}

func TestWhatKeepsANodeFromStartingFails(t *testing.T) {
	if os.Geteuid() != 0 {
		nettest.Lacks(t, "only root can give a folder to another user")
	}
	const nobody = 65534
	for want, spoil := range map[string]func(node *config.Node, file string){
		"": func(*config.Node, string) {},
		"at least": func(node *config.Node, file string) {
			node.Records = config.Records{WebhookURL: "http://127.0.0.1:9/", WebhookSecretFile: file}
		},
		"not a PostgreSQL": func(node *config.Node, file string) { node.Records.PostgresURLFile = file },
		"no certificate":   func(node *config.Node, file string) { node.SIP.TLSCA = file },
		"in PEM form":      func(node *config.Node, file string) { node.Mail = config.Mail{Host: "127.0.0.1", CAFile: file} },
		"addresses.hook": func(node *config.Node, file string) {
			node.Addresses = config.Addresses{Mode: config.ModeHook, Hook: []string{file}}
		},
		"records.db: permission denied": func(node *config.Node, _ string) {
			nettest.Must(t, os.WriteFile(filepath.Join(node.DataDir, "records.db"), nil, 0o600))
		},
	} {
		dir := t.TempDir()
		file, data := filepath.Join(dir, "file"), filepath.Join(dir, "data")
		nettest.Must(t, errors.Join(os.Chmod(filepath.Dir(dir), 0o755), os.Chmod(dir, 0o755), os.WriteFile(file, []byte("50%"), 0o600), os.Chmod(file, 0o744),
			os.Mkdir(data, 0o700), os.Chown(data, nobody, nobody)))
		e := &exam{node: config.Node{DataDir: data, Server: true, Member: true}}
		spoil(&e.node, file)
		e.files(file)
		if got := e.findings[0]; (got.Level == OK) != (want == "") || !strings.Contains(got.Message, want) {
			t.Errorf("want %q, got %+v", want, got)
		}
	}
}
