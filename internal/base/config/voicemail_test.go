package config

import "testing"

func TestSoundsSettings(t *testing.T) {
	bucket := func(url string) Sounds { return Sounds{S3: S3{URL: url, AccessKey: "key", SecretKeyFile: "secret"}} }
	for settings, sound := range map[Sounds]bool{
		{}: true, {KeepFreeMB: 300}: true, {KeepFreeMB: 1}: false, {S3: S3{URL: "https://s3.example/sounds"}}: true,
		{S3: S3{URL: "https://s3.example/sounds", AccessKey: "key"}}: false,
		bucket("https://s3.example/sounds/pbx"):                      true, bucket("http://127.0.0.1:9000/sounds"): true, bucket("http://s3.example/sounds"): false,
		bucket("https://s3.example/"): false, bucket("s3://sounds"): false, bucket("https://key:secret@s3.example/sounds"): false, bucket("%"): false,
	} {
		var c checker
		if c.sounds(Node{Member: true, Sounds: settings}); (len(c.mistakes) == 0) != sound {
			t.Errorf("%+v: %v", settings, c.mistakes)
		}
	}
}

func TestMailSettings(t *testing.T) {
	const host, from = "smtp.example", "Voicemail <voicemail@acme.example>"
	for settings, sound := range map[Mail]bool{
		{}: true, {Host: host, From: from}: true, {Host: "::1", From: from, TLS: MailPlain}: true, {Host: host}: false, {From: from}: false,
		{Host: host + ":587", From: from}: false, {Host: host, From: from, TLS: "true"}: false, {Host: host, From: from, User: "ann"}: false,
		{Host: host, From: from, User: "ann", PasswordFile: "secret", TLS: MailPlain}: false,
	} {
		var c checker
		if c.mail(Node{Member: true, Mail: settings}); (len(c.mistakes) == 0) != sound {
			t.Errorf("%+v: %v", settings, c.mistakes)
		}
	}
}
