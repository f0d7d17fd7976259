package ledger

// PretendPending stands for records that would fill the test's memory.
func (s *State) PretendPending(bytes int) { s.records.bytes = bytes }
