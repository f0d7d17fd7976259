// @ts-check
import { bar, dateTime, element, find, plural, update } from "./dom.js";

/**
 * One survivor's account, with times on that survivor's clock.
 * @typedef {{lost: number, lost_name: string, survivor_name: string, reported_at: string, fenced_at: string, quiet_at: string,
 *   addresses_at: string, claimed_at: string, addresses: number, calls: number, lease_ns: number, unheard_ns?: number}} Account
 * @typedef {{kind: string, label: string, ms: number}} Phase
 */

const shown = 10;

/** @param {Account[]} accounts */
export function showTakeovers(accounts) {
  const losses = [...Map.groupBy(accounts, (account) => account.lost).values()]
    .map(summarize)
    .filter((loss) => loss.calls + loss.addresses > 0)
    .sort((a, b) => b.at - a.at)
    .slice(0, shown);
  const longest = Math.max(1, ...losses.map((loss) => length(loss.phases)));
  const rows = losses.map((loss) => element("div", "takeover",
    element("div", "",
      element("strong", "", `${loss.name} lost `), element("span", "faint", dateTime(loss.at)),
      element("div", "faint", `${plural(loss.calls, "call")} and ${plural(loss.addresses, "address", "addresses")} to ${loss.heirs}`)),
    element("div", "",
      element("div", "track", ...loss.phases.map((phase) => bar(`phase-${phase.kind}`, phase.ms / longest))),
      element("div", "legend faint", ...loss.phases.map((phase) => element("span", "", element("i", `phase-${phase.kind}`), `${phase.label} ${phase.ms} ms`)))),
    element("div", "silence", ...(loss.calls > 0
      ? [element("strong", "", `≈ ${length(loss.phases)} ms`), element("span", "faint", "of silence")]
      : [element("span", "faint", "no call was hit")]))));
  update(find("#takeovers"), rows.length > 0 ? rows : [element("p", "faint", "No server has been lost lately.")]);
}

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
    at: Date.parse(slowest.fenced_at),
    calls: heirs.reduce((sum, account) => sum + account.calls, 0),
    addresses: heirs.reduce((sum, account) => sum + account.addresses, 0),
    heirs: heirs.length > 4 ? `${heirs.length} servers` : heirs.map((account) => account.survivor_name).sort().join(", "),
    phases: phasesOf(slowest),
  };
}

/**
 * A step that a survivor did not see has a time before 1970, and takes no time here.
 * @param {Account} account
 * @returns {Phase[]}
 */
function phasesOf(account) {
  const reported = Date.parse(account.reported_at);
  let reached = reported > 0 ? reported : Date.parse(account.fenced_at);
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
