// @ts-check
import { has, request } from "./api.js";

/**
 * @typedef {import("./cluster.js").ClusterNode} ClusterNode
 * @typedef {import("./cluster.js").Status} Status
 * @typedef {[tone: string, text: string]} Health
 * @typedef {{majority: boolean, alarm?: string, health?: Health, status?: Status}} State Only an operator gets the status.
 */

export const notKnown = "Not known while the store has no majority.";

/** @param {ClusterNode} node */
export const works = (node) => node.alive && Boolean(node.incarnation) && node.self?.serving !== false;

/**
 * @param {import("./api.js").Grant} grant
 * @returns {Promise<State>}
 */
export const readState = (grant) => (grant.tenant || !has(grant, "read") ? readService() : readStatus());

async function readStatus() {
  /** @type {Status} */
  const status = await request("status");
  const addresses = status.nodes.flatMap((node) => node.addresses).map((ip) => (ip.includes(":") ? `[${ip}]` : ip));
  localStorage.setItem("addresses", addresses.join(" ")); // For the phone, which has no token.
  const health = healthOf(status);
  return { majority: status.majority, alarm: health[0] === "bad" ? status.warnings?.shift() : undefined, health, status }; // The gravest is first.
}

/** @returns {Promise<State>} */
async function readService() {
  /** @type {{majority: boolean, serving: boolean}} */
  const { majority, serving } = await request("service");
  if (serving) return { majority };
  const alarm = majority ? "The service is down: no call has audio, and none can be made." : "The service may be down: its store does not answer.";
  return { majority, alarm, health: ["bad", "No service"] };
}

/**
 * @param {Status} status
 * @returns {Health}
 */
function healthOf({ nodes, majority, troubles, sites = [] }) {
  const names = (/** @type {(node: ClusterNode) => unknown} */ wanted) => nodes.filter(wanted).map((node) => node.name).join(", ");
  const down = names((node) => !node.alive);
  const waiting = names((node) => node.state === "waiting" || node.self?.waiting);
  if (!majority) return ["bad", "No majority"];
  if (!nodes.some(works)) return ["bad", "No server works"];
  if (down) return ["warn", `Down: ${down}`];
  if (waiting) return ["warn", `Waiting: ${waiting}`];
  if (troubles?.length) return ["warn", "All nodes up, with troubles"];
  const drained = names((node) => node.state.startsWith("drain"));
  if (drained && nodes.filter((node) => node.state === "serving").length < 2) return ["warn", `No server can take over. Drained: ${drained}`];
  const needed = sites.filter((site) => !site.expendable).map((site) => site.name).join(", ");
  return needed ? ["warn", `Cannot lose: ${needed}`] : ["good", "All nodes up"];
}
