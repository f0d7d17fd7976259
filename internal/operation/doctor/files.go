package doctor

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"stayline/internal/base/config"
	"stayline/internal/operation/setup"
	"stayline/internal/records/sink"
	"stayline/internal/sip/shaken"
	"stayline/internal/sip/transport"
	"stayline/internal/sounds/bucket"
	"stayline/internal/store/memory"
	"stayline/internal/voicemail/email"
)

// files opens what the node reads, as the user that it runs as. Root, who usually runs doctor, could read anything.
func (e *exam) files(configFile string) {
	const check = "files"
	node := &e.node
	paths := []string{
		configFile, node.SecretFile, node.SIP.TLSCert, node.SIP.TLSKey, node.SIP.TLSCA,
		node.Records.PostgresURLFile, node.Records.WebhookSecretFile, node.Addresses.BGP.PasswordFile,
		node.Sounds.S3.SecretKeyFile, node.Mail.CAFile, node.Mail.PasswordFile, node.Shaken.KeyFile, node.Shaken.CAFile,
	}
	reader, err := e.serviceUser(configFile)
	if err == nil {
		err = runAs(reader, func() error { return errors.Join(readAll(paths), e.ownsData(), e.findsHook()) })
	}
	if err != nil {
		e.note(Failure, check, "%v; the node cannot start again until the user that it runs as can use this", err)
	} else if err := CheckContents(e.node); err != nil {
		e.note(Failure, check, "%v; the node cannot start again until this is mended", err)
	} else {
		e.note(OK, check, "the user %s can read the node's files", reader.Username)
	}
}

// CheckContents reads the files that a node's settings name as the node would, and sends nothing.
func CheckContents(node config.Node) (err error) {
	if node.Server {
		_, shakenErr := shaken.Open(node.Shaken)
		err = errors.Join(transport.CheckRoots(node.SIP.TLSCA), shakenErr)
	}
	if err == nil && node.Member {
		ctx, cancel := context.WithCancel(context.Background())
		defer cancel()
		_, recordsErr := sink.Open(ctx, node.Records, memory.New())
		_, s3Err := bucket.Open(node.Sounds.S3)
		_, mailErr := email.Open(node.Mail)
		err = errors.Join(recordsErr, s3Err, mailErr)
	}
	return err
}

func readAll(paths []string) error {
	var errs []error
	for _, path := range paths {
		if path != "" {
			_, err := os.ReadFile(path)
			errs = append(errs, err)
		}
	}
	return errors.Join(errs...)
}

// ownsData names the first of a member's files that cannot be written, as after a copy that root made.
func (e *exam) ownsData() error {
	top, _ := os.ReadDir(e.node.DataDir) // The node makes it if it is missing.
	for _, entry := range top {
		if !e.node.Member || entry.Name() != "store" && !strings.HasPrefix(entry.Name(), "records.db") {
			continue
		}
		if err := filepath.WalkDir(filepath.Join(e.node.DataDir, entry.Name()), func(path string, entry fs.DirEntry, _ error) error {
			switch name := filepath.Base(path); {
			case name == "aside" && entry.IsDir():
				return fs.SkipDir
			case strings.HasPrefix(name, "force"): // An order, which is only looked for.
				return nil
			}
			if err := unix.Faccessat(unix.AT_FDCWD, path, unix.R_OK|unix.W_OK, unix.AT_EACCESS); err != nil && !errors.Is(err, fs.ErrNotExist) {
				return fmt.Errorf("%s: %w", path, err)
			}
			return nil
		}); err != nil {
			return err
		}
	}
	return nil
}

func (e *exam) findsHook() error {
	if a := e.node.Addresses; e.node.Server && a.Mode == config.ModeHook {
		if _, err := exec.LookPath(a.Hook[0]); err != nil {
			return fmt.Errorf("addresses.hook: %w", err)
		}
	}
	return nil
}

// serviceUser is the owner of the data directory or, before the first start, the package's user.
func (e *exam) serviceUser(configFile string) (*user.User, error) {
	if os.Geteuid() != 0 {
		return user.Current()
	}
	if info, err := os.Stat(e.node.DataDir); err == nil {
		uid := strconv.Itoa(int(info.Sys().(*syscall.Stat_t).Uid))
		if owner, err := user.LookupId(uid); err == nil {
			return owner, nil
		}
		return &user.User{Uid: uid, Gid: uid, Username: uid}, nil
	}
	if packaged, err := user.Lookup(setup.ServiceUser); err == nil && configFile == setup.InstalledConfig {
		return packaged, nil
	}
	return user.Current()
}

func runAs(reader *user.User, use func() error) error {
	result := make(chan error)
	go func() {
		runtime.LockOSThread() // Never unlocked, so the thread ends with the identity that it took.
		var err error
		if os.Geteuid() == 0 && reader.Uid != "0" {
			err = assume(reader)
		}
		result <- errors.Join(err, use())
	}()
	return <-result
}

// assume gives this thread alone the user's rights to files.
func assume(reader *user.User) error {
	number := func(id string) int { n, _ := strconv.Atoi(id); return n } // On Linux they are decimal.
	var groups []int
	ids, _ := reader.GroupIds() // A user that is not listed has none.
	for _, id := range ids {
		groups = append(groups, number(id))
	}
	return errors.Join(unix.Setgroups(groups), unix.Setfsgid(number(reader.Gid)), unix.Setfsuid(number(reader.Uid)))
}
