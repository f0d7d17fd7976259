package directory

import "cmp"

// Recording says which calls of a tenant, phone, number or queue are recorded. Where it is empty, the tenant's counts.
type Recording string

// The settings.
const (
	RecordAlways   Recording = "always"
	RecordOnDemand Recording = "on_demand"
	RecordNever    Recording = "never"
)

const defaultRecordingMB, maxRecordingMB = 10_000, 1_000_000_000

var recordingForm = newForm(`always|on_demand|never`, "always, on_demand or never")

// With returns the setting of a call in which two meet.
func (r Recording) With(other Recording) Recording {
	if r == RecordNever || r == RecordAlways && other != RecordNever {
		return r
	}
	return cmp.Or(other, r)
}

// RecordingQuota is how many bytes the tenant's recorded calls may take.
func (t Tenant) RecordingQuota() int64 { return int64(cmp.Or(t.RecordingMB, defaultRecordingMB)) * 1e6 }

func (e *edit) checkRecording(at place, r Recording) {
	e.optional(at, "record", string(r), recordingForm)
}

func (e *edit) checkRecordingSettings(at place, t Tenant) {
	e.checkRecording(at, t.Record)
	e.within(at, "recording_mb", t.RecordingMB, maxRecordingMB)
	e.within(at, "recording_days", t.RecordingDays, maxMessageDays)
}
