package source

import (
	"fmt"
	"strings"
	"testing"

	"stayline/internal/base/level"
)

func TestALimitOfZeroInAFileIsRefusedWithItsLine(t *testing.T) {
	for template, fields := range map[string]string{
		"tenants:\n- {name: a, %s}":                          "max_call_s storage_mb message_days recording_mb recording_days",
		"tenants:\n- {name: a, phones: [{%s}]}":              "ring_s",
		"tenants:\n- {name: a, phones: [{voicemail: {%s}}]}": "max_messages max_s",
		"tenants:\n- {name: a, groups: [{%s}]}":              "ring_s",
		"tenants:\n- {name: a, menus: [{%s}]}":               "timeout_s",
		"tenants:\n- {name: a, queues: [{%s}]}":              "ring_s max_waiting max_wait_s",
		"tenants:\n- {name: a, rooms: [{%s}]}":               "max_parties",
		"tenants:\n- {name: a, parking: {%s}}":               "return_s",
		"trunks:\n- {name: a, %s}":                           "reinvites_per_s",
	} {
		for field := range strings.FieldsSeq(fields) {
			read := func(setting string) error {
				_, err := YAML(saved(t, "f.yaml", fmt.Sprintf(template, setting)))
				return err
			}
			if err := read(field + ": 0"); !strings.Contains(fmt.Sprint(err), "f.yaml:2: "+field+" must be a whole number above 0") {
				t.Errorf("%s: %v", field, err)
			}
			if err := read("<<: {" + field + ": 0}"); !strings.Contains(fmt.Sprint(err), "above 0") {
				t.Errorf("%s, merged: %v", field, err)
			}
			if one, empty := read(field+": 1"), read(field+": "); one != nil || empty != nil {
				t.Errorf("%s: %v, %v", field, one, empty)
			}
		}
	}
}

func TestNoCallsAtAllNeedsLevelFour(t *testing.T) {
	for _, list := range []string{"tenants", "trunks"} {
		file, err := YAML(saved(t, "f.yaml", list+": [{name: a, max_calls: 0}]"))
		if err != nil {
			t.Fatal(err)
		}
		if err := file.Change.Fits(level.Three); !strings.Contains(fmt.Sprint(err), list+".0.max_calls") || file.Change.Fits(level.Four) != nil {
			t.Errorf("%s: %v", list, err)
		}
	}
}
