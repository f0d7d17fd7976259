package api

// Restoration is what a cluster knows of the one backup that it may be filled from.
type Restoration struct {
	Backup  string `json:"backup" cbor:"1,keyasint" level:"3" doc:"Any text that tells the backup from others."`
	Settled bool   `json:"settled,omitempty" cbor:"2,keyasint,omitempty" level:"3" doc:"Its notes without sound have been added. This is never taken back."`
}
