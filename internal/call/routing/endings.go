package routing

import sipgo "github.com/emiago/sipgo/sip"

// The ways in which a call ends, beside the failures of its targets. The status is for an INVITE that is still pending.
var (
	Completed   = Failure{Status: sipgo.StatusRequestTerminated, Cause: "completed"}
	Cancelled   = Failure{Status: sipgo.StatusRequestTerminated, Cause: "cancelled"}
	Transferred = Failure{Status: sipgo.StatusRequestTerminated, Cause: "transferred"}
	TooLong     = Failure{Status: sipgo.StatusRequestTerminated, Cause: "max_length"}
	Vanished    = Failure{Status: sipgo.StatusTemporarilyUnavailable, Cause: "vanished"}
	AudioLost   = Failure{Status: sipgo.StatusServiceUnavailable, Cause: "audio_lost"}
	ServerLost  = Failure{Status: sipgo.StatusServiceUnavailable, Cause: "server_lost"}
	Overloaded  = Failure{Status: sipgo.StatusServiceUnavailable, Cause: "overloaded"}
	ByOperator  = Failure{Status: sipgo.StatusGlobalDecline, Cause: "operator"}

	InternalError = Failure{Status: sipgo.StatusInternalServerError, Cause: "internal_error"}
)
