package cluster

// Progress is how far an heir has come in drawing an address that another server still holds.
type Progress uint8

// The zero Progress is none.
const (
	// Travelling says that the network has not had its usual time yet.
	Travelling Progress = iota + 1
	// Due says that it has, and that no packet has come.
	Due
	// Arrived says that a packet has.
	Arrived
	// Failing says that the network cannot be asked, or refuses.
	Failing
	// Unseen says that the heir cannot tell when the address arrives, or that it needs no time for it.
	Unseen
)
