package provision

import (
	"log/slog"
	"testing"

	"stayline/internal/base/keys"
	"stayline/internal/base/nettest"
	"stayline/internal/store"
	"stayline/internal/store/memory"
)

func TestARetiredSecretOpensNothingThatIsStored(t *testing.T) {
	client := memory.New()
	start := func(secret keys.Secret) *Provisioning {
		p := New(Config{Store: client, Secret: secret, Log: slog.New(slog.DiscardHandler)})
		nettest.Must(t, p.Follow(t.Context()))
		p.Reseal(t.Context())
		return p
	}
	current := keys.NewSecret()
	apply(t, start(current), phones("first", 3000, "x"))
	for _, tenant := range []string{"second", "third"} {
		accepting, err := current.Accept(keys.NewSecret())
		nettest.Must(t, err)
		using, _ := accepting.Use()
		retired, _ := using.Retire()
		apply(t, start(using), phones(tenant, 10, "x"))
		apply(t, start(accepting), phones(tenant, 20, "x")) // A node that is a step behind reads that, and writes too.
		start(retired)
		if got := start(retired).Current(); count(got, "first") != 3000 || count(got, tenant) != 20 {
			t.Fatal("phones are missing")
		}
		found, err := client.Do(t.Context(), store.Txn{Reads: []store.Query{{Key: chunkPrefix, Prefix: true}}})
		nettest.Must(t, err)
		for _, entry := range found.Pages[0].Entries {
			if Intact(current)(entry) || !Intact(retired)(entry) {
				t.Fatalf("the retired secret opens %s, or the new one does not", entry.Key)
			}
		}
		current = retired
	}
}
