package spoken

// CallIsRecorded is the announcement of a recording.
var CallIsRecorded = phrase("call_is_recorded", "This call is being recorded.")
