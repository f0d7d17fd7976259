package node

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"stayline/internal/base/keys"
	"stayline/internal/base/nettest"
	"stayline/internal/cluster"
	"stayline/internal/store/etcd"
	"stayline/internal/store/storetest"
)

// The test's members do not say their format, and so are taken for ones of format 1.
func TestNothingIsWrittenToOldMembersThatWereSilentAtFirst(t *testing.T) {
	c := storetest.New(t, 1)
	secret, err := keys.Parse(c.Secret)
	nettest.Must(t, err)
	self, writable := c.Member(9), make(chan struct{})
	client, err := etcd.Dial(t.Context(), etcd.Config{
		Name: self.Name, Endpoint: self.Endpoint, Secret: secret, Members: []cluster.Member{c.Member(1)}, Writable: writable, Log: storetest.Log(t),
	})
	nettest.Must(t, err)
	defer client.Close()
	n, refused := &node{store: client}, make(chan error, 1)
	nettest.Must(t, n.refuseOldMembers(t.Context()))
	go func() { refused <- n.awaitOwnFormat(t.Context(), writable) }()
	c.Up(1)
	if err := <-refused; err == nil || !strings.Contains(err.Error(), "m1 runs an older version") {
		t.Fatalf("the old member is not named: %v", err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if _, err := client.Do(ctx, storetest.Put("key", "")); !errors.Is(err, context.DeadlineExceeded) || storetest.Get(t, client, "key").Rev != 0 {
		t.Fatalf("a write went through: %v", err)
	}
}
