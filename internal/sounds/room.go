package sounds

// Filling reports whether so much of a limit on sound is used that the operator is warned, while there is still time to act.
func Filling(used, limit int64) bool { return used >= limit-limit/5 }
