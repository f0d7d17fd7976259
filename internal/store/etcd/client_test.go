package etcd_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"testing"
	"time"

	"stayline/internal/store"
	"stayline/internal/store/etcd"
	"stayline/internal/store/member"
	"stayline/internal/store/storetest"
)

func newCluster(t *testing.T) (*storetest.Cluster, *etcd.Client) {
	t.Parallel()
	c := storetest.New(t, 3)
	c.Up(1, 2, 3)
	return c, c.Client(t)
}

func TestACopyOfABatchGivesItsOutcomeAndChangesNothing(t *testing.T) {
	_, client := newCluster(t)
	storetest.Do(t, client, storetest.Put(store.WriterKey(1), ""))
	create := func(key string) store.Txn {
		txn := storetest.Put(key, "created")
		txn.If, txn.Reads = []store.Cond{{Key: key}}, []store.Query{{Key: key}}
		return txn
	}
	storetest.Do(t, client, storetest.Put("a", "taken"))
	client.SendCopy(t.Context(), 1, 1, create("a"), create("b")) // It leaves a mark on the first place.
	batch := []store.Txn{create("c"), create("a")}
	original := client.SendCopy(t.Context(), 1, 2, batch...)
	if !original[0].OK || original[1].OK {
		t.Fatalf("%+v", original)
	}
	// Now the first would create its key again, and the second would succeed.
	storetest.Do(t, client, store.Txn{Then: []store.Op{{Key: "a", Delete: true}, {Key: "c", Delete: true}}})
	for _, when := range []string{"later", "after the fence"} {
		if again := client.SendCopy(t.Context(), 1, 2, batch...); !reflect.DeepEqual(again, original) {
			t.Errorf("%s, a copy gave %+v, but the batch gave %+v", when, again, original)
		}
		client.SendCopy(t.Context(), 1, 1, create("a"), create("b"))
		if storetest.Get(t, client, "a").Rev != 0 || storetest.Get(t, client, "c").Rev != 0 {
			t.Fatalf("%s, a copy brought a key back", when)
		}
		storetest.Do(t, client, store.Txn{Then: []store.Op{{Key: store.WriterKey(1), Delete: true}}})
	}
}

func TestASlowWriteIsCopiedPastADeadLeader(t *testing.T) {
	c, client := newCluster(t)
	c.Stop(c.Leader(t, client))
	if copies, err := client.CopiesOfASlowWrite(t.Context(), 100*time.Millisecond, time.Second); copies < 2 || err != nil {
		t.Errorf("%d copies were sent: %v", copies, err)
	}
}

func TestAWaitingWriteTurnsToANewLeader(t *testing.T) {
	c, client := newCluster(t)
	leader, sent, done := c.Leader(t, client), make(chan struct{}), make(chan error, 1)
	go func() { done <- client.WriteThatHangsOnce(t.Context(), func() { close(sent) }) }()
	<-sent
	c.Stop(leader)
	storetest.Eventually(t, "the write is answered", func() bool { return len(done) > 0 && <-done == nil })
}

func TestAMirrorReportsTheDifferenceAfterAGap(t *testing.T) {
	c, writer := newCluster(t)
	storetest.Do(t, writer, store.Txn{Then: []store.Op{{Key: "k/changed"}, {Key: "k/deleted"}, {Key: "k/kept"}}})
	const readerNode = 201 // It has a folder of its own, whose file of members shows when it has read their list.
	reader, err := c.Dial(t.Context(), readerNode, storetest.Log(t))
	if err != nil {
		t.Fatal(err)
	}
	defer reader.Close()
	calls := make(chan []store.Entry, 8)
	go reader.Mirror(t.Context(), "k/", func(_ store.Revision, changes []store.Entry) { calls <- changes })
	<-calls
	storetest.Eventually(t, "the reader has settled on its members", func() bool {
		_, err := os.Stat(filepath.Join(c.DataDir(readerNode), "members"))
		return err == nil
	})
	reconnect := reader.Disconnect()
	time.Sleep(200 * time.Millisecond) // Its streams end.
	from := storetest.Do(t, writer, store.Txn{Then: []store.Op{{Key: "k/changed"}, {Key: "k/deleted", Delete: true}, {Key: "k/brief"}}}).Rev
	storetest.Do(t, writer, store.Txn{Then: []store.Op{{Key: "k/brief", Delete: true}}})
	if err := writer.Compact(t.Context(), storetest.Do(t, writer, storetest.Put("other", "")).Rev); err != nil {
		t.Fatal(err)
	}
	for _, node := range c.Nodes {
		storetest.Eventually(t, "the history is gone", func() bool {
			return errors.Is(node.Client.History(t.Context(), "k/", from, func(store.Entry) error { return context.Canceled }), etcd.ErrCompacted)
		})
	}
	time.Sleep(200 * time.Millisecond) // Every member has applied the compaction.
	reconnect()
	var got string
	for _, change := range <-calls {
		got += fmt.Sprint(change.Key, ":", change.Deleted, " ")
	}
	if got != "k/changed:false k/deleted:true " {
		t.Fatal(got)
	}
}

func TestAClientRemembersMembersThatItsConfigurationLacks(t *testing.T) {
	t.Parallel()
	c := storetest.New(t, 1)
	c.Up(1, 2)
	client := c.Client(t)
	operator := member.Operator{Client: client}
	storetest.Eventually(t, "the client knows both", func() bool { return len(client.Members()) == 2 })
	if err := operator.Retire(t.Context(), "m1"); err != nil {
		t.Fatal(err)
	}
	storetest.Eventually(t, "the founder has gone", func() bool { states, _ := operator.List(t.Context()); return len(states) == 1 })
	c.Stop(1)
	client.Close()
	if !storetest.Do(t, c.Client(t), storetest.Put("key", "")).OK {
		t.Fatal("the write failed")
	}
}

func TestAReadThatNamesARevisionNeedsNoMajorityAndIsNeverOlder(t *testing.T) {
	c, client := newCluster(t)
	leader := c.Leader(t, client)
	written := storetest.Do(t, client, storetest.Put("a", "value"))
	session, answers := client.Session(t.Context(), 1), make(chan store.Result, 1)
	read := func(atLeast store.Revision) {
		session.Submit(store.Txn{Reads: []store.Query{{Key: "a"}}, AtLeast: atLeast}, func(result store.Result) { answers <- result })
	}
	wanted := written.Rev + 20
	for read(wanted); written.Rev < wanted; {
		written = storetest.Do(t, client, storetest.Put("a", "value"))
	}
	if result := <-answers; result.Rev < wanted {
		t.Errorf("got %+v for revision %d", result, wanted)
	}
	c.Stop(leader%3+1, (leader+1)%3+1)
	read(1)
	if result := <-answers; result.Err != nil {
		t.Error(result.Err)
	}
}

func TestEveryMemberGetsAnUrgentWriteWhileThereIsNoLeader(t *testing.T) {
	t.Parallel()
	c := storetest.New(t, 5)
	c.Up(1, 2, 3, 4, 5)
	client := c.Client(t)
	storetest.Eventually(t, "every member answers", func() bool { return client.Status()[4].Alive })
	leader := c.Leader(t, client)
	lost := []int{leader, leader%5 + 1, (leader+1)%5 + 1}
	c.Stop(lost...)
	for _, n := range lost { // They stop in turn, so each may have led.
		client.Avoid(c.Member(n).Name)
	}
	ctx, cancel := context.WithTimeout(t.Context(), storetest.Patience)
	defer cancel()
	if err := client.UrgentWriteThatNeedsCopies(ctx, 2); err != nil {
		t.Error(err)
	}
}
