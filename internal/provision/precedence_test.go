package provision

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"stayline/internal/store"
	"stayline/internal/store/memory"
)

func TestASlowChangeEndsBesideQuickOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := memory.New()
		slow := follow(t, meddler{client, func(ctx context.Context, txn store.Txn) (store.Result, error) {
			time.Sleep(900 * time.Millisecond)
			return client.Do(ctx, txn)
		}}, nil)
		quick, done := follow(t, client, nil), make(chan struct{})
		go func() {
			defer close(done)
			apply(t, slow, phones("large", 30000, "x"))
		}()
		for i := 0; count(quick.Current(), "large") == 0; i++ {
			if i == 20 {
				t.Error("the slow change is still overtaken")
				break
			}
			time.Sleep(200 * time.Millisecond)
			apply(t, quick, phones("small", 1, fmt.Sprint("x", i)))
		}
		<-done
		began := time.Now()
		if apply(t, quick, phones("small", 1, "y")); time.Since(began) > 0 {
			t.Errorf("a change waited %v for one that had ended", time.Since(began))
		}
	})
}

func TestAChangeThatDiesWithPrecedenceHoldsOthersUpBriefly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, writes := memory.New(), 0
		quick := follow(t, client, nil)
		dying := follow(t, meddler{client, func(ctx context.Context, txn store.Txn) (store.Result, error) {
			if writes++; writes == 1 {
				apply(t, quick, phones("small", 1, "x"))
			} else if writes > 2 {
				return store.Result{}, errors.New("dead")
			}
			return client.Do(ctx, txn)
		}}, nil)
		if _, err := dying.Apply(t.Context(), phones("large", 10, "x"), Options{}); err == nil {
			t.Fatal("it did not die")
		}
		began := time.Now()
		apply(t, quick, phones("small", 1, "y"))
		apply(t, quick, phones("small", 1, "z"))
		if waited := time.Since(began); waited == 0 || waited > 4*time.Second {
			t.Errorf("two changes waited %v", waited)
		}
	})
}
