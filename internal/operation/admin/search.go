package admin

import (
	"regexp"
	"slices"
	"strings"

	"stayline/internal/cluster"
	"stayline/internal/records"
)

// idPrefix is the shortest piece of an id that digits may be meant as.
const idPrefix = 8

var dialledNumber = regexp.MustCompile(`^[-+*#(). \d]+$`)

// inLabels is in for the ids and the tenant of a call. Their digits are no party's, so a number must be one of them whole, or a long beginning.
func (q search) inLabels(labels ...string) bool {
	if !dialledNumber.MatchString(string(q)) {
		return q.in(labels...)
	}
	return slices.ContainsFunc(labels, func(label string) bool {
		return label == string(q) || len(q) >= idPrefix && strings.HasPrefix(label, string(q))
	})
}

func (q search) inSummary(s cluster.CallSummary) bool {
	return q.in(s.From, s.To) || q.in(s.Parties...) || q.inLabels(s.SIPCallID, s.Tenant) || slices.ContainsFunc(s.Others, q.inSummary)
}

func (q search) inRecord(r *records.Record) bool {
	return q.in(r.From, r.FromName, r.To) || q.inLabels(string(r.ID), r.SIPCallID, r.Tenant) ||
		slices.ContainsFunc(r.Legs, func(leg records.Leg) bool { return q.in(leg.Party) || q.inLabels(leg.SIPCallID) }) ||
		slices.ContainsFunc(r.Queues, func(v records.Visit) bool { return q.in(v.Queue, v.Agent) }) ||
		slices.ContainsFunc(r.Transfers, func(t records.Transfer) bool { return q.in(t.By, t.To) }) ||
		slices.ContainsFunc(r.Reached, func(at records.Reached) bool { return q.in(at.From, at.FromName, at.To) || q.inLabels(at.Tenant) })
}
