// @ts-check
import { request } from "./api.js";
import { button, confirmed, copyOfTemplate, dateTime, element, fillTable, find, pill } from "./dom.js";
import { notKnown } from "./health.js";

/**
 * @typedef {{id: string, tenant: string, from: string, to: string}} Parties
 * @typedef {Parties & {owner: string, epoch: number, answered: boolean, stranded: boolean, parties?: string[], started_at: string}} Call
 * @typedef {Parties & {from_name: string, ended_at: string, billable_ms: number, doubt_ms: number, cause: string, takeovers: number}} CallRecord
 * @typedef {{party: string, trunk: string, billable_ms: number, doubt_ms: number, packets: number, lost_packets: number, jitter_ms: number,
 *   reported?: {lost_packets: number, round_trip_ms?: number}}} Leg
 * @typedef {{at: string, node: string, epoch: number, sent: boolean, remote: string, text: string}} Message
 * @typedef {import("./api.js").Session} Session
 */

let query, which, near;

const searchAgainMS = 3000;

let shownAt = -Infinity;
let cursor = "";
let next = "";
let latest = 0; // Only the newest search may fill the table.

/** @type {import("./views.js").Module["open"]} */
export function open(root, session) {
  root.append(copyOfTemplate("#calls-view"));
  [query, which, near] = ["#query", "#which", "#near"].map(find);
  cursor = "";
  const search = (/** @type {string} */ from) => {
    cursor = from;
    shownAt = -Infinity;
    session.act(() => showCalls(session));
  };
  find("#search").oninput = () => search("");
  find("#search").onsubmit = (event) => {
    event.preventDefault();
    search("");
  };
  find("#more").onclick = () => search(next);
  return ({ majority }) => (!majority ? hideCalls(notKnown) : callsAreDue() ? showCalls(session) : undefined);
}

/** A search costs the cluster more than a first page, so it is repeated less often. */
export function callsAreDue() {
  const searching = query.value !== "" || (which.value === "ended" && near.value !== "") || cursor !== "";
  return !searching || performance.now() - shownAt >= searchAgainMS;
}

/** @param {string} reason */
export function hideCalls(reason) {
  latest++;
  shownAt = -Infinity;
  fillTable(find("#calls"), ["Call"], [], reason);
  find("#more").hidden = true;
}

/** @param {Session} session */
export async function showCalls(session) {
  const turn = ++latest;
  const live = which.value === "live";
  const filter = { q: query.value.trim(), limit: "50", cursor };
  near.hidden = live;
  const time = near.value && new Date(near.value).toISOString();
  const page = await (live ? request("calls", filter) : request("records", { ...filter, near: time, newest_first: "true" }));
  if (turn !== latest) return;
  shownAt = performance.now();
  next = page.next ?? "";
  find("#more").hidden = next === "";
  const nothing = next ? "Nothing so far." : filter.q ? "No call matches." : "No calls.";
  if (live) {
    fillTable(find("#calls"), ["Call", "Tenant", "From", "To", "State", "Length", "Owner", "Epoch", ""], page.items.map((/** @type {Call} */ call) => [
      idOf(call, session), call.tenant, call.from, element("span", "", call.to, element("bdi", "faint", call.parties ? ` → ${call.parties.join(", ")}` : "")),
      pill(call.stranded ? "stranded" : call.answered ? "answered" : "ringing"),
      call.stranded ? "unknown" : minutes(Date.now() - Date.parse(call.started_at)), call.owner, String(call.epoch),
      session.grant.read_only ? "" : button("Hang up", () => hangUp(call, session)),
    ]), nothing);
  } else {
    fillTable(find("#calls"), ["Call", "Tenant", "From", "To", "Ended", "Billable", "Takeovers", "Cause"], page.items.map((/** @type {CallRecord} */ call) => [
      idOf(call, session), call.tenant, element("span", "", `${call.from} `, element("bdi", "faint", call.from_name)), call.to,
      dateTime(call.ended_at), billed(call), String(call.takeovers), call.cause,
    ]), nothing);
  }
}

/** @param {{billable_ms: number, doubt_ms: number}} bill */
function billed(bill) {
  return minutes(bill.billable_ms) + (bill.doubt_ms ? ` ± ${minutes(bill.doubt_ms)}` : "");
}

/** @param {number} ms */
function minutes(ms) {
  const seconds = Math.max(0, Math.round(ms / 1000));
  return `${Math.floor(seconds / 60)}:${String(seconds % 60).padStart(2, "0")}`;
}

/**
 * @param {Parties} call
 * @param {Session} session
 */
function idOf(call, session) {
  return session.grant.tenant ? element("span", "mono", call.id) : button(call.id, () => session.act(() => showTrace(call.id)), "link mono");
}

/**
 * @param {Call} call
 * @param {Session} session
 */
async function hangUp(call, session) {
  if (await confirmed("Hang up", `This ends the call from ${call.from} to ${call.to}.`)) {
    await session.act(async () => {
      await request(`calls/${encodeURIComponent(call.id)}`, {}, "DELETE");
      await showCalls(session);
    });
  }
}

/** @param {string} id */
async function showTrace(id) {
  /** @type {{messages: Message[], record?: {legs: Leg[]}, unreachable?: string[]}} */
  const trace = await request(`calls/${encodeURIComponent(id)}/trace`);
  const parts = [...Map.groupBy(trace.messages, (message) => message.epoch)].flatMap(([epoch, messages]) => [
    element("h3", "", `Epoch ${epoch}, owned by ${messages[0].node}`),
    ...messages.map((message) => element("details", "",
      element("summary", "mono", `${new Date(message.at).toISOString().slice(11)} ${message.sent ? "→" : "←"} ${message.remote} ${message.text.split("\r\n")[0]}`),
      element("pre", "", message.text))),
  ]);
  if (trace.record) {
    const legs = element("table", "");
    fillTable(legs, ["Party", "Trunk", "Billable", "Packets", "Lost", "Jitter", "Lost on the way to it", "Round trip"], trace.record.legs.map((leg) => [
      leg.party, leg.trunk, billed(leg), String(leg.packets), String(leg.lost_packets), `${leg.jitter_ms.toFixed(1)} ms`,
      String(leg.reported?.lost_packets ?? "not reported"), leg.reported?.round_trip_ms ? `${leg.reported.round_trip_ms.toFixed(1)} ms` : "",
    ]), "No legs.");
    parts.unshift(legs);
  }
  const missing = trace.unreachable ? ` No answer came from ${trace.unreachable.join(", ")}.` : "";
  find("#trace h2").textContent = `Call ${id}`;
  find("#trace div").replaceChildren(...parts, element("p", "faint", `Each server keeps only its recent messages, in memory.${missing}`));
  /** @type {HTMLDialogElement} */ (find("#trace")).showModal();
}
