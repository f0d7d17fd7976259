// @ts-check
import { bar, dateTime, element, find, plural, update } from "./dom.js";
import { works } from "./health.js";

/**
 * One survivor's account, with times on that survivor's clock.
 * @typedef {{lost: number, lost_name: string, survivor_name: string, reported_at: string, fenced_at: string, quiet_at: string,
 *   addresses_at: string, claimed_at: string, addresses: number, calls: number, lease_ns: number, unheard_ns?: number}} Account
 * @typedef {{server: string, from: string, until: string, calls: number}} Outage
 * @typedef {{kind: string, label: string, ms: number}} Phase
 */

const shown = 10;

/**
 * @param {import("./cluster.js").Status} status
 * @param {Account[]} accounts
 * @param {Outage[] | undefined} outages Undefined in a cluster that keeps none.
 */
export function showTakeovers(status, accounts, outages) {
  const losses = [...Map.groupBy(accounts, (account) => account.lost).values()].map(summarize).filter((loss) => loss.calls + loss.addresses > 0);
  const past = [...losses, ...(outages ?? []).map((outage) => ({ ...outage, at: Date.parse(outage.from) }))].sort((a, b) => b.at - a.at).slice(0, shown);
  const longest = Math.max(1, ...past.map((event) => ("phases" in event ? length(event.phases) : 0)));
  const rows = [
    ...status.nodes.filter((node) => node.server && !works(node) && node.calls + node.addresses.length > 0).map(unreplacedRow),
    ...past.map((event) => ("phases" in event ? lossRow(event, longest) : outageRow(event))),
    ...(outages ? [] : [element("p", "faint", "Outages without a takeover are listed once the upgrade is finished.")]),
  ];
  update(find("#takeovers"), rows.length > 0 ? rows : [element("p", "faint", "No server has been lost or out of service lately.")]);
}

/** @param {number} ms */
const duration = (ms) => (ms < 2000 ? `${ms} ms` : `${(ms / 1000).toFixed(1)} s`);

/**
 * @param {string} figure
 * @param {string} caption
 */
const cost = (figure, caption) => element("div", "silence", element("strong", "", figure), element("span", "faint", caption));

/** @param {import("./cluster.js").ClusterNode} node */
const unreplacedRow = (node) => element("p", "bad",
  `${node.name} does not work, and no server has taken over its ${plural(node.calls, "call")} and ${plural(node.addresses.length, "address", "addresses")}.`);

/** @param {Outage} outage */
const outageRow = (outage) => element("div", "takeover",
  element("div", "",
    element("strong", "", `${outage.server} stopped `), element("span", "faint", dateTime(outage.from)),
    element("div", "faint", `with ${plural(outage.calls, "call")}`)),
  element("div", "faint", "It stood still or had no lease, as when the store has no majority, and then went on."),
  cost(duration(Date.parse(outage.until) - Date.parse(outage.from)), "out of service"));

/**
 * A server that owned no call may still have carried the audio of others' calls.
 * @param {ReturnType<typeof summarize>} loss
 * @param {number} longest
 */
const lossRow = (loss, longest) => element("div", "takeover",
  element("div", "",
    element("strong", "", `${loss.name} lost `), element("span", "faint", dateTime(loss.at)),
    element("div", "faint", `${plural(loss.calls, "call")} and ${plural(loss.addresses, "address", "addresses")} to ${loss.heirs}`)),
  element("div", "",
    element("div", "track", ...loss.phases.map((phase) => bar(`phase-${phase.kind}`, phase.ms / longest))),
    element("div", "legend faint", ...loss.phases.map((phase) => element("span", "", element("i", `phase-${phase.kind}`), `${phase.label} ${duration(phase.ms)}`)))),
  cost(`≈ ${duration(length(loss.phases))}`, loss.calls > 0 ? "of silence" : "out of service"));

/** @param {Phase[]} phases */
const length = (phases) => phases.reduce((sum, phase) => sum + phase.ms, 0);

/**
 * The slowest survivor that took calls decides the silence.
 * @param {Account[]} accounts
 */
function summarize(accounts) {
  const heirs = accounts.filter((account) => account.calls + account.addresses > 0);
  const slowest = accounts.toSorted((a, b) => Math.sign(b.calls) - Math.sign(a.calls) || length(phasesOf(b)) - length(phasesOf(a)))[0];
  return {
    name: slowest.lost_name,
    at: noticedAt(slowest) - phasesOf(slowest)[0].ms,
    calls: heirs.reduce((sum, account) => sum + account.calls, 0),
    addresses: heirs.reduce((sum, account) => sum + account.addresses, 0),
    heirs: heirs.length > 4 ? `${heirs.length} servers` : heirs.map((account) => account.survivor_name).sort().join(", "),
    phases: phasesOf(slowest),
  };
}

/** @param {Account} account */
function noticedAt(account) {
  const reported = Date.parse(account.reported_at);
  return reported > 0 ? reported : Date.parse(account.fenced_at);
}

/**
 * A step that a survivor did not see has a time before 1970, and takes no time here.
 * @param {Account} account
 * @returns {Phase[]}
 */
function phasesOf(account) {
  let reached = noticedAt(account);
  const until = (/** @type {string} */ time) => {
    const before = reached;
    reached = Math.max(reached, Date.parse(time));
    return reached - before;
  };
  return [
    { kind: "lease", label: "detection", ms: Math.round((account.unheard_ns || account.lease_ns) / 1e6) },
    { kind: "fence", label: "fence", ms: until(account.fenced_at) },
    { kind: "quiet", label: "grantors confirm", ms: until(account.quiet_at) },
    { kind: "addresses", label: "addresses", ms: until(account.addresses_at) },
    { kind: "calls", label: "calls", ms: until(account.claimed_at) },
  ];
}
