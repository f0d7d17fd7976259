package directory

import (
	"cmp"
	"math"
)

// Recording says which calls of a tenant, phone, number or queue are recorded. Where it is empty, the tenant's counts.
type Recording string

// The settings.
const (
	RecordAlways   Recording = "always"
	RecordOnDemand Recording = "on_demand"
	RecordNever    Recording = "never"
)

const maxRecordingMB = 1_000_000_000

var recordingForm = newForm(`always|on_demand|never`, "always, on_demand or never")

// With returns the setting of a call in which two meet.
func (r Recording) With(other Recording) Recording {
	if r == RecordNever || r == RecordAlways && other != RecordNever {
		return r
	}
	return cmp.Or(other, r)
}

// RecordingQuota is how many bytes the tenant's recorded calls may take. There is no limit unless one is set.
func (t Tenant) RecordingQuota() int64 {
	if t.RecordingMB == 0 {
		return math.MaxInt64
	}
	return int64(t.RecordingMB) * 1e6
}

func (e *edit) checkRecording(at place, r Recording) {
	e.optional(at, "record", string(r), recordingForm)
}

func (e *edit) checkRecordingSettings(at place, t Tenant) {
	e.checkRecording(at, t.Record)
	e.positive(at, "recording_mb", t.RecordingMB, maxRecordingMB)
	e.positive(at, "recording_days", t.RecordingDays, maxMessageDays)
}
