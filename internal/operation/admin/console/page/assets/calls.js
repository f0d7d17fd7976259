// @ts-check
import { clusterNow, request } from "./api.js";
import { button, confirmed, copyOfTemplate, dateTime, element, fillTable, find, minutes, pill, timeOfDay } from "./dom.js";
import { notKnown } from "./health.js";
import { steadyRows } from "./steady.js";

/**
 * @typedef {{id: string, tenant: string, from: string, to: string}} Parties
 * @typedef {Parties & {owner: string, epoch: number, answered: boolean, stranded: boolean, parties?: string[], started_at: string}} Call
 * @typedef {Parties & {from_name: string, ended_at: string, billable_ms: number, doubt_ms: number, cause: string, takeovers: number}} CallRecord
 * @typedef {{party: string, trunk: string, billable_ms: number, doubt_ms: number, packets: number, lost_packets: number, jitter_ms: number,
 *   reported?: {lost_packets: number, round_trip_ms?: number}}} Leg
 * @typedef {{at: string, node: string, epoch: number, sent: boolean, remote: string, text: string}} Message
 * @typedef {import("./api.js").Session} Session
 */

/** A search costs the cluster more than a list, so it is repeated only at every third refresh. */
const searchEvery = 3;

/** @type {import("./views.js").Module["open"]} */
export function open(root, session) {
  root.append(copyOfTemplate("#calls-view"));
  const [table, back, more] = ["#calls", "#back", "#more"].map(find);
  const [query, which, day, time] = /** @type {HTMLInputElement[]} */ (["#query", "#which", "#day", "#time"].map(find));
  const rows = steadyRows(table);
  /** @type {string[]} Those that led from the first page to this one. */
  let cursors = [];
  let next = "";
  let skips = 0;
  let latest = 0; // Only the newest search may fill the table.

  const turnTo = (/** @type {string[]} */ path) => {
    [cursors, skips] = [path, 0];
    day.hidden = time.hidden = which.value === "live";
    rows.forget();
    session.refresh();
  };
  find("#search").oninput = find("#search").onsubmit = (/** @type {Event} */ event) => {
    event.preventDefault();
    turnTo([]);
  };
  more.onclick = () => turnTo([...new Set(cursors).add(next)]);
  back.onclick = () => turnTo(cursors.slice(0, -1));

  /** @type {import("./views.js").Refresh} */
  async function refresh(state) {
    if (state.majority && skips-- > 0) return;
    const turn = ++latest;
    const live = which.value === "live";
    const filter = { q: query.value.trim(), limit: "50", cursor: cursors.at(-1) ?? "" };
    const list = () => (live ? request("calls", filter) : request("records", { ...filter, ...period(day.value, time.value), newest_first: "true" }));
    const page = state.majority ? await list() : { items: [] };
    if (turn !== latest) return;
    next = page.next ?? "";
    if (state.majority && !filter.q && page.items.length === 0 && !next && cursors.pop()) return refresh(state); // This page's calls have all ended.
    if (!state.majority) rows.forget();
    skips = state.majority && filter.q ? searchEvery - 1 : 0;
    more.hidden = next === "";
    back.hidden = cursors.length === 0;
    table.className = which.value;
    const nothing = !state.majority ? notKnown : next ? "Nothing so far." : filter.cursor ? "No further call matches." : filter.q ? "No call matches." : "No calls.";
    if (live) {
      fillTable(table, ["Call", "Tenant", "From", "To", "State", "Length", "Owner", "Epoch", ""],
        rows.arrange(page.items).map((call) => liveRow(call, page.items.includes(call), session)), nothing);
    } else {
      fillTable(table, ["Call", "Tenant", "From", "To", "Ended", "Billable", "Takeovers", "Cause"], rows.arrange(page.items).map((call) => endedRow(call, session)), nothing);
    }
  }
  return refresh;
}

/**
 * A day alone is the whole of it, in local time. A time alone is today's.
 * @param {string} day
 * @param {string} time
 * @returns {Record<string, string>}
 */
function period(day, time) {
  const start = day ? new Date(`${day}T00:00`) : new Date();
  const at = (hour = 0, minute = 0) => new Date(new Date(start).setHours(hour, minute, 0, 0)).toISOString();
  if (time) return { near: at(...time.split(":").map(Number)) };
  return day ? { since: at(0), until: at(24) } : {};
}

/**
 * @param {Call} call
 * @param {boolean} listed
 * @param {Session} session
 */
const liveRow = (call, listed, session) => [
  idOf(call, session), call.tenant, call.from, element("span", "parties", call.to, element("bdi", "faint", call.parties ? ` → ${call.parties.join(", ")}` : "")),
  ...(listed ? [
    pill(call.stranded ? "stranded" : call.answered ? "answered" : "ringing"),
    call.stranded ? "unknown" : minutes(clusterNow() - Date.parse(call.started_at)), call.owner, String(call.epoch),
    session.grant.read_only ? "" : button("Hang up", () => hangUp(call, session)),
  ] : [element("span", "faint", "off this page"), "", "", "", ""]),
];

/**
 * @param {CallRecord} call
 * @param {Session} session
 */
const endedRow = (call, session) => [
  idOf(call, session), call.tenant, element("span", "", `${call.from} `, element("bdi", "faint", call.from_name)), call.to,
  dateTime(call.ended_at), billed(call), String(call.takeovers), call.cause,
];

/** @param {{billable_ms: number, doubt_ms: number}} bill */
function billed(bill) {
  return minutes(bill.billable_ms) + (bill.doubt_ms ? ` ± ${minutes(bill.doubt_ms)}` : "");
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
      await session.refresh();
    });
  }
}

/** @param {string} id */
async function showTrace(id) {
  /** @type {{messages: Message[], record?: {legs: Leg[], takeovers: number}, unreachable?: string[]}} */
  const trace = await request(`calls/${encodeURIComponent(id)}/trace`);
  const parts = [...Map.groupBy(trace.messages, (message) => message.epoch)].flatMap(([epoch, messages]) => [
    element("h3", "", `Epoch ${epoch}, owned by ${messages[0].node}`),
    ...messages.map((message) => element("details", "",
      element("summary", "mono", `${timeOfDay(message.at, 3)} ${message.sent ? "→" : "←"} ${message.remote} ${message.text.split("\r\n")[0]}`),
      element("pre", "", message.text))),
  ]);
  if (trace.record) {
    const legs = element("table", "");
    fillTable(legs, ["Party", "Trunk", "Billable", "Packets", "Lost", "Jitter", "Lost on the way to it", "Round trip"], trace.record.legs.map((leg) => [
      leg.party, leg.trunk, billed(leg), String(leg.packets), String(leg.lost_packets), `${leg.jitter_ms.toFixed(1)} ms`,
      String(leg.reported?.lost_packets ?? "not reported"), leg.reported?.round_trip_ms ? `${leg.reported.round_trip_ms.toFixed(1)} ms` : "",
    ]), "No legs.");
    const partial = trace.record.takeovers > 0 ? "The counts of packets are partial: a lost server takes some with it, and none are counted while no server has the call." : "";
    parts.unshift(element("div", "scroll", legs), element("p", "faint", partial));
  }
  const missing = trace.unreachable ? ` No answer came from ${trace.unreachable.join(", ")}.` : "";
  find("#trace h2").textContent = `Call ${id}`;
  find("#trace > div").replaceChildren(...parts, element("p", "faint", `Each server keeps only its recent messages, in memory.${missing}`));
  /** @type {HTMLDialogElement} */ (find("#trace")).showModal();
}
