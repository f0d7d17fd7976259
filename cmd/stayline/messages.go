package main

import (
	"time"

	"stayline/internal/operation/admin/api"
)

func init() {
	listCommand(root, "messages", "List voice messages", "/v1/messages", []string{"tenant", "extension"},
		"ID TENANT MAILBOX FROM AT LENGTH STATE", func(m api.VoiceMessage) []any {
			state := "new"
			if m.Heard {
				state = "saved"
			}
			if m.Former {
				state = "former"
			}
			return []any{m.ID, m.Tenant, m.Extension, m.From, m.At.Format(time.RFC3339), (time.Duration(m.LengthMS) * time.Millisecond).Round(time.Second), state}
		})
}
