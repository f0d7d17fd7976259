package main

import (
	"time"

	"stayline/internal/recording"
)

func init() {
	listCommand(root, "recordings", "List recorded calls", "/v1/recordings", []string{"tenant", "call_id", "q"},
		"ID TENANT FROM TO AT LENGTH LOST", func(r recording.CallRecording) []any {
			length, lost := time.Duration(r.LengthMS)*time.Millisecond, time.Duration(r.LostMS)*time.Millisecond
			return []any{r.ID, r.Tenant, r.From, r.To, r.At.Format(time.RFC3339), length.Round(time.Second), lost}
		})
}
