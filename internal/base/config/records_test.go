package config

import "testing"

func TestRecordsSettings(t *testing.T) {
	hook := func(url string) Records { return Records{WebhookURL: url, WebhookSecretFile: "secret"} }
	for settings, sound := range map[Records]bool{
		{}:                                      true,
		{RetentionDays: 400}:                    true,
		{RetentionDays: -1}:                     false,
		{RetentionDays: 1 << 30}:                false, // As a duration it would overflow, and delete everything.
		{WebhookURL: "https://billing.example"}: false,
		hook("https://billing.example/calls"):   true,
		hook("http://127.0.0.1:8080/"):          true,
		hook("http://billing.example/calls"):    false,
		hook("billing.example"):                 false,
	} {
		var c checker
		if c.records(Node{Member: true, Records: settings}); (len(c.mistakes) == 0) != sound {
			t.Errorf("%+v: %v", settings, c.mistakes)
		}
	}
}
