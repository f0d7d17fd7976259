package sim

import "testing"

func TestHeirBillsFromWhatWasKeptOrSaved(t *testing.T) {
	replaySeeds(t, DrawSilent, map[string][]uint64{
		"a 200 from before an outage passed for the answer to an heir's INVITE": {97000160},
		"an answer that made up for a missed pulse was not saved":               {95000042},
		"an end vanished between its last pulse and a fault":                    {97000200, 98000643, 98000718},
	})
}
