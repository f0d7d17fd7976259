// @ts-check
import { request } from "./api.js";
import { bar, button, confirmed, count, element, fillTable, find, pill, update } from "./dom.js";

/**
 * @typedef {{name: string, state: string, alive: boolean, server: boolean, member: boolean, store_leader: boolean,
 *   incarnation?: number, steady: boolean, calls: number, registrations: number, addresses: string[],
 *   inherited?: string[], self?: {lease_ms: number, build: string}}} ClusterNode
 * @typedef {{name: string, host: string, state: string, problem?: string, address?: string, owner?: string, epoch: number}} Trunk
 * @typedef {{nodes: ClusterNode[], trunks: Trunk[], majority: boolean, warnings?: string[]}} Status
 * @typedef {import("./api.js").Session} Session
 */

export const notKnown = "Not known while the store has no majority.";

/**
 * @param {Status} status
 * @param {Session} session
 */
export function showCluster(status, session) {
  const { nodes, trunks, majority } = status;
  const down = nodes.filter((node) => !node.alive).map((node) => node.name);
  const [tone, health] = !majority ? ["bad", "No majority"] : down.length ? ["warn", `Down: ${down.join(", ")}`] : ["good", "All nodes up"];
  showHealth(tone, health);

  const servers = nodes.filter((node) => node.server);
  const total = (/** @type {"calls" | "registrations"} */ field) => (majority ? count(nodes.reduce((sum, node) => sum + node[field], 0)) : "unknown");
  const totals = {
    "Live calls": total("calls"),
    Registrations: total("registrations"),
    "Servers serving": `${servers.filter((node) => node.state === "serving").length} of ${servers.length}`,
    "Trunks working": majority ? `${trunks.filter((trunk) => trunk.state !== "down").length} of ${trunks.length}` : "unknown",
  };
  update(find("#totals"), Object.entries(totals).map(([name, value]) => element("div", "", element("dt", "", name), element("dd", "", value))));

  const most = Math.max(1, ...nodes.map((node) => node.calls));
  fillTable(find("#nodes"), ["Node", "State", "Store", "Lease", "Calls", "Registrations", "Service addresses", ""], nodes.map((node) => [
    element("strong", "", node.name),
    pill(node.state),
    node.store_leader ? "leader" : node.member ? "member" : "",
    lease(node),
    node.server && majority ? element("div", "load", element("div", "track", bar("fill", node.calls / most)), element("span", "", count(node.calls))) : "",
    node.server && majority ? count(node.registrations) : "",
    node.state === "serving" && !node.steady && node.addresses.length === 0
      ? element("span", "faint", "takes work once it has been steady")
      : element("div", "chips", ...node.addresses.map((ip) => address(ip, node.inherited?.includes(ip)))),
    node.state === "serving" && !session.grant.read_only ? button("Drain", () => drain(node.name, session)) : "",
  ]), "No node is known yet.");

  const worstFirst = trunks.toSorted((a, b) => Number(b.state === "down") - Number(a.state === "down"));
  fillTable(find("#trunks"), ["Trunk", "State", "Carrier", "Pinned to", "Owner", "Epoch", "Problem"], worstFirst.map((trunk) => [
    element("strong", "", trunk.name), pill(trunk.state), element("span", "mono", trunk.host), element("span", "mono", trunk.address ?? ""),
    trunk.owner ?? "", String(trunk.epoch), element("span", "bad", trunk.problem ?? ""),
  ]), majority ? "No trunk is provisioned." : notKnown);
}

/**
 * @param {string} tone
 * @param {string} text
 */
export function showHealth(tone, text) {
  update(find("#health"), [element("span", `pill ${tone}`, text)]);
}

/** @param {ClusterNode} node */
function lease(node) {
  if (!node.server) return "";
  if (!node.incarnation || !node.alive || node.state === "waiting") return element("span", "faint", "none");
  const length = node.self ? `${node.self.lease_ms} ms ` : "held ";
  return element("span", "", length, element("span", "faint", `incarnation ${node.incarnation}`));
}

/**
 * @param {string} ip
 * @param {boolean | undefined} inherited
 */
function address(ip, inherited) {
  const chip = element("span", inherited ? "chip mono warn" : "chip mono", ip);
  chip.title = inherited ? "Taken over from another server" : "";
  return chip;
}

/**
 * @param {string} name
 * @param {Session} session
 */
async function drain(name, session) {
  if (await confirmed(`Drain ${name}`, "Its calls and addresses move to the other servers. It takes no more work until it is restarted.")) {
    await session.act(() => request(`nodes/${encodeURIComponent(name)}/drain`, {}, "POST"));
  }
}
