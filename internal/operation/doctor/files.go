package doctor

import (
	"errors"
	"os"
	"os/user"
	"runtime"
	"strconv"
	"syscall"

	"golang.org/x/sys/unix"

	"stayline/internal/operation/setup"
)

// files opens what the node reads, as the user that it runs as. Root, who usually runs doctor, could read anything.
func (e *exam) files(configFile string) {
	const check = "files"
	node := &e.node
	paths := []string{
		configFile, node.SecretFile, node.SIP.TLSCert, node.SIP.TLSKey, node.SIP.TLSCA,
		node.Records.PostgresURLFile, node.Records.WebhookSecretFile, node.Addresses.BGP.PasswordFile,
	}
	reader, err := e.serviceUser(configFile)
	if err == nil {
		err = openAs(reader, paths)
	}
	if err != nil {
		e.note(Failure, check, "%v; the node cannot start again until the user that it runs as can read this", err)
	} else {
		e.note(OK, check, "the user %s can read the node's files", reader.Username)
	}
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

func openAs(reader *user.User, paths []string) error {
	result := make(chan error)
	go func() {
		runtime.LockOSThread() // Never unlocked, so the thread ends with the identity that it took.
		var errs []error
		if os.Geteuid() == 0 && reader.Uid != "0" {
			errs = append(errs, assume(reader))
		}
		for _, path := range paths {
			if path != "" {
				_, err := os.ReadFile(path)
				errs = append(errs, err)
			}
		}
		result <- errors.Join(errs...)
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
