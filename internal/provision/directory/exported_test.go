package directory

import "testing"

func TestAnImportDropsADiallingPrefixAfterTheCountryCode(t *testing.T) {
	for written, want := range map[string]string{"+112025550100": "+12025550100", "+4402079460000": "+442079460000", "+390612345678": "+390612345678"} {
		if got := new(adapter).public(place{}, nil, written); got != want {
			t.Errorf("%s became %q", written, got)
		}
	}
}
