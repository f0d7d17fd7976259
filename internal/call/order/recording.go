package order

// The orders for a call's recording.
const (
	StartRecording  Action = "start"
	StopRecording   Action = "stop"
	PauseRecording  Action = "pause"
	ResumeRecording Action = "resume"
)

// Their refusals.
const (
	NoPart         Refusal = "the tenant has no end in the call"
	NotRecordable  Refusal = "the call may not be recorded; set `record` for its tenant, phone, number or queue"
	AlwaysRecorded Refusal = "the call is always recorded, so its recording can only be paused"
)
