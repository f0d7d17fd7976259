package scenario

import "slices"

// Figure names something that the judge measures.
type Figure string

// The figures under `pass`.
const (
	MinCallsHit              Figure = "min_calls_hit"
	SilenceMax               Figure = "silence_ms_max"
	DrainGapUnder            Figure = "drain_gap_ms_under"
	LostSavedCalls           Figure = "lost_saved_calls"
	DoubleOwners             Figure = "double_owners"
	StaleActionsAccepted     Figure = "stale_actions_accepted"
	ActionsAfterLease        Figure = "actions_after_lease"
	DoubleRegistrations      Figure = "double_registrations"
	DialogErrors             Figure = "dialog_errors"
	StuckCalls               Figure = "stuck_calls"
	UnreachableRegistrations Figure = "unreachable_registrations"
	BystanderReregisters     Figure = "bystander_reregisters"
	MissingRecords           Figure = "missing_records"
	DuplicateRecords         Figure = "duplicate_records"
	WrongBills               Figure = "wrong_bills"
	MissingReinvites         Figure = "missing_reinvites"
	NeedlessReinvites        Figure = "needless_reinvites"
	WrongRefusals            Figure = "wrong_refusals"
	FalseTakeovers           Figure = "false_takeovers"
	LostRingingCalls         Figure = "lost_ringing_calls"
	LostPlaces               Figure = "lost_places"
	DoubleOffers             Figure = "double_offers"
	WrongReports             Figure = "wrong_reports"
	OfferDelayMax            Figure = "offer_delay_ms_max"
	WrongDigits              Figure = "wrong_digits"
	LostMessages             Figure = "lost_messages"
	OverheardAudio           Figure = "overheard_audio"
	RecordingGap             Figure = "recording_gap_ms"
	WrongRecordings          Figure = "wrong_recordings"
)

// The figures under `goal`.
const (
	SilenceP99   Figure = "silence_p99_ms"
	SilenceWorst Figure = "silence_worst_ms"
	BystanderGap Figure = "bystander_gap_ms"
	FirstAudio   Figure = "first_audio_ms"
	SetupP50     Figure = "setup_p50_ms"
	SetupP99     Figure = "setup_p99_ms"
	OfferP99     Figure = "offer_p99_ms"
	RefusedShare Figure = "refused_share"
	RecordError  Figure = "record_error_ms"
)

// PassFigures decide the verdict.
var PassFigures = []Figure{
	MinCallsHit, SilenceMax, DrainGapUnder, LostSavedCalls, DoubleOwners, StaleActionsAccepted, ActionsAfterLease,
	DoubleRegistrations, DialogErrors, StuckCalls, UnreachableRegistrations, BystanderReregisters, MissingRecords,
	DuplicateRecords, WrongBills, MissingReinvites, NeedlessReinvites, WrongRefusals, FalseTakeovers,
	LostPlaces, DoubleOffers, WrongReports, OfferDelayMax,
	LostRingingCalls, WrongDigits, LostMessages, OverheardAudio, RecordingGap, WrongRecordings,
}

// promisedDrainGap is the limit of DrainGapUnder in a scenario that gives none.
const promisedDrainGap = 200

// Limit returns the limit of one of the PassFigures, which is the scenario's own or a default.
func (s *Scenario) Limit(figure Figure) (limit float64, limited bool) {
	if limit, given := s.Pass[figure]; given {
		return limit, true
	}
	if figure == DrainGapUnder {
		return promisedDrainGap, true
	}
	return 0, slices.Contains(zeroUnlessLimited, figure)
}

var zeroUnlessLimited = []Figure{LostPlaces, DoubleOffers, WrongReports, WrongBills, MissingReinvites, NeedlessReinvites, FalseTakeovers, WrongDigits, WrongRecordings, LostMessages, OverheardAudio}

// GoalFigures are only reported.
var GoalFigures = []Figure{SilenceP99, SilenceWorst, BystanderGap, FirstAudio, SetupP50, SetupP99, OfferP99, RefusedShare, RecordError}
