package api

// Imported is what a sheet has changed, or would.
type Imported struct {
	Changed
	Rows    int      `json:"rows"`
	Format  string   `json:"format,omitempty" doc:"The system whose export the file is."`
	Ignored []string `json:"ignored,omitempty" doc:"The columns that are left out."`
	Notes   []string `json:"notes,omitempty" doc:"The rows and settings that are left out."`
	Preview string   `json:"preview,omitempty" doc:"Of a dry run, for the import that follows it."`
}
