// @ts-check
// #/wallboard/TENANT shows one tenant's queues, and #/wallboard/TENANT/600/601 some of them.
import { listAll } from "./api.js";
import { copyOfTemplate, count, element, find, link, minutes, update } from "./dom.js";
import { notKnown } from "./health.js";

/**
 * @typedef {{waiting: number, longest_wait_ms: number, answered: number, abandoned: number, called_back: number, overflowed: number}} Counts
 * @typedef {Counts & {tenant: string, extension: string, name: string, agents_in: number, agents_free: number}} Report
 * @typedef {{tenant: string, agent: string, name?: string, queues: string[], status: string, state: string}} Agent
 */

const longWaitMS = 60_000;
const tooLongWaitMS = 180_000;
/** More queues than this do not fit a screen, so those that need attention go first. */
const queuesInView = 6;
const urgencies = ["bad", "warn", "waiting", ""];

/** @type {[keyof Counts, string][]} */
const outcomes = [["answered", "Answered"], ["abandoned", "Abandoned"], ["called_back", "Called back"], ["overflowed", "Overflowed"]];

/** @type {Record<string, string>} */
const doings = { idle: "free", ringing: "ringing", busy: "on a call", wrap_up: "in wrap-up", missed: "missed a call", paused: "paused", unavailable: "unavailable", out: "logged out" };

/** @type {import("./views.js").Module["open"]} */
export function open(root, session, [asked = "", ...extensions]) {
  root.append(copyOfTemplate("#wallboard-view"));
  const tenant = session.grant.tenant ?? asked;
  const today = Intl.DateTimeFormat().resolvedOptions().timeZone;
  const wanted = (/** @type {string} */ extension) => extensions.length === 0 || extensions.includes(extension);
  const [board, absent, totals, queues, states, agents] = ["", "-absent", "-totals", "-queues", "-states", "-agents"].map((part) => find(`#board${part}`));
  find("#board-title").append(tenant || "All tenants");
  find("#board-day").append(`Today is counted from midnight in ${today.replaceAll("_", " ")}. `, asked ? link("Show all queues", "wallboard") : "");
  find("#full-screen").hidden = !document.fullscreenEnabled;
  find("#full-screen").onclick = () => (document.fullscreenElement ? document.exitFullscreen() : document.documentElement.requestFullscreen());

  const showAbsence = (/** @type {string} */ why) => {
    absent.textContent = why;
    absent.hidden = !(board.hidden = why !== "");
  };
  let latest = 0;
  return async (state) => {
    const turn = ++latest;
    if (state.health?.[0] === "bad") return showAbsence(state.majority ? "Not known while no server works." : notKnown);
    /** @type {[Report[], Agent[]]} */
    const [allReports, allAgents] = await Promise.all([listAll("queue-reports", { tenant, today }), listAll("agents", { tenant })]);
    if (turn !== latest) return;
    const reports = allReports.filter((report) => wanted(report.extension));
    const staff = allAgents.filter((agent) => agent.queues.some(wanted));
    if (reports.length > queuesInView) reports.sort((a, b) => urgencies.indexOf(urgency(a)) - urgencies.indexOf(urgency(b)));
    const byDoing = Object.groupBy(staff, doing);
    showAbsence(reports.length > 0 ? "" : "There is no queue.");
    update(totals, reports.length > 1 ? totalsOf(reports) : []);
    update(queues, reports.map((report) => queueCard(report, !tenant)));
    update(states, Object.entries(doings).flatMap(([kind, label]) => (byDoing[kind] ? [element("span", `pill ${kind}`, `${count(byDoing[kind].length)} ${label}`)] : [])));
    update(agents, staff.map((agent) => agentTile(agent, !tenant)));
  };
}

/**
 * @param {string} name
 * @param {string} value
 */
const figure = (name, value, className = "") => element("div", className, element("dt", "", name), element("dd", "", value));

/** @param {number} ms */
const toneOfWait = (ms) => (ms >= tooLongWaitMS ? "bad" : ms >= longWaitMS ? "warn" : "");

/** @param {Report} report */
const urgency = (report) => (report.waiting === 0 ? "" : report.agents_in === 0 ? "bad" : toneOfWait(report.longest_wait_ms) || (report.agents_free ? "" : "waiting"));

/** @param {Report[]} reports */
function totalsOf(reports) {
  const sum = (/** @type {keyof Counts} */ field) => count(reports.reduce((n, report) => n + report[field], 0));
  const longest = reports.reduce((ms, report) => Math.max(ms, report.longest_wait_ms), 0);
  return [figure("Waiting", sum("waiting")), figure("Longest wait", minutes(longest), toneOfWait(longest)), ...outcomes.map(([field, name]) => figure(`${name} today`, sum(field)))];
}

/**
 * @param {Report} report
 * @param {boolean} withTenant
 */
const queueCard = (report, withTenant) => element("section", `queue ${urgency(report)}`,
  element("h3", "", link(report.name || `Queue ${report.extension}`, "wallboard", report.tenant, report.extension),
    element("small", "", ...(withTenant ? [link(report.tenant, "wallboard", report.tenant), " "] : []), report.extension)),
  element("dl", "now",
    figure("Waiting", count(report.waiting)), figure("Longest wait", minutes(report.longest_wait_ms)),
    figure("Agents free", report.agents_in ? `${count(report.agents_free)} of ${count(report.agents_in)}` : "nobody", "staff")),
  element("dl", "today", ...outcomes.map(([field, name]) => figure(name, count(report[field])))));

/**
 * One who pauses or logs out during a call is still on it.
 * @param {Agent} agent
 */
const doing = ({ status, state }) => (status === "in" || state === "busy" || state === "ringing" ? state : status);

/**
 * @param {Agent} agent
 * @param {boolean} withTenant
 */
const agentTile = (agent, withTenant) => element("li", doing(agent),
  element("strong", "", agent.name || agent.agent), element("span", "", doings[doing(agent)]),
  element("small", "", withTenant ? agent.tenant : agent.name ? agent.agent : ""));
