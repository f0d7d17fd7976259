// @ts-check
import { listAll, request } from "./api.js";
import { bar, button, confirmed, copyOfTemplate, count, element, fillTable, find, pill, update } from "./dom.js";
import { notKnown, works } from "./health.js";
import { showTakeovers } from "./takeovers.js";

/**
 * @typedef {{name: string, state: string, alive: boolean, server: boolean, member: boolean, store_leader: boolean,
 *   incarnation?: number, steady: boolean, calls: number, registrations: number, addresses: string[],
 *   site?: string, rack?: string, inherited?: string[], self?: {lease_ms: number, build: string, serving: boolean, waiting?: string}}} ClusterNode
 * @typedef {{name: string, host: string, state: string, problem?: string, address?: string, owner?: string, epoch: number}} Trunk
 * @typedef {{name: string, down?: boolean, expendable: boolean, problem?: string}} Site
 * @typedef {{nodes: ClusterNode[], sites?: Site[], trunks: Trunk[], majority: boolean, level: number, troubles?: unknown[], warnings?: string[]}} Status
 * @typedef {import("./api.js").Session} Session
 */

/** @type {import("./views.js").Module["open"]} */
export function open(root, session) {
  root.append(copyOfTemplate("#cluster-view"));
  return async ({ status }) => {
    if (!status) return;
    showCluster(status, session);
    if (!status.majority) return update(find("#takeovers"), [element("p", "faint", notKnown)]);
    const [takeovers, outages] = await Promise.all([listAll("takeovers"), status.level > 0 ? listAll("outages") : undefined]);
    if (root.isConnected) showTakeovers(status, takeovers, outages);
  };
}

/**
 * @param {Status} status
 * @param {Session} session
 */
function showCluster(status, session) {
  const { nodes, trunks, majority } = status;
  update(find("#warnings"), (status.warnings ?? []).map((text) => element("p", "warn", text)));

  const servers = nodes.filter((node) => node.server);
  const total = (/** @type {"calls" | "registrations"} */ field) => {
    const sum = (/** @type {boolean} */ working) => servers.reduce((n, node) => n + (works(node) === working ? node[field] : 0), 0);
    return majority ? element("span", "", count(sum(true)), element("small", "bad", sum(false) ? ` and ${count(sum(false))} stranded` : "")) : "unknown";
  };
  const trunksIn = (/** @type {string[]} */ ...states) => trunks.filter((trunk) => states.includes(trunk.state)).length;
  const totals = {
    "Live calls": total("calls"),
    Registrations: total("registrations"),
    "Servers serving": majority ? share(servers.filter((node) => node.state === "serving").length, servers.length) : "unknown",
    "Trunks working": majority
      ? element("span", "", share(trunksIn("registered", "up"), trunks.length), element("small", "warn", trunksIn("unknown") ? ` and ${trunksIn("unknown")} unknown` : ""))
      : "unknown",
  };
  update(find("#totals"), Object.entries(totals).map(([name, value]) => element("div", "", element("dt", "", name), element("dd", "", value))));

  showSites(status);

  const most = Math.max(1, ...nodes.map((node) => node.calls));
  fillTable(find("#nodes"), ["Node", "State", "Store", "Lease", "Calls", "Registrations", "Service addresses", ""], nodes.map((node) => [
    element("span", "", element("strong", "", node.name), element("span", "faint", [node.site, node.rack].filter(Boolean).map((name) => ` ${name}`).join(""))),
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
    trunk.owner ?? "", String(trunk.epoch), element("span", "bad reason", trunk.problem ?? ""),
  ]), majority ? "No trunk is provisioned." : notKnown);
}

/**
 * @param {number} some
 * @param {number} all
 */
const share = (some, all) => (all ? `${some} of ${all}` : "none");

/** @param {Site} site */
function survival(site) {
  if (site.down) return element("span", "reason", element("span", "pill bad", "already lost"), " because all of its nodes are down");
  return site.expendable ? element("span", "pill good", "survived") : element("span", "reason", element("span", "pill bad", "not survived"), ` because ${site.problem}`);
}

/** @param {Status} status */
function showSites({ sites = [], nodes }) {
  find("#with-sites").hidden = sites.length === 0;
  const members = nodes.filter((node) => node.member);
  fillTable(find("#sites"), ["Site", "If it were lost now", "Servers serving", "Members voting", "Calls"], sites.map((site) => {
    const servers = nodes.filter((node) => node.server && node.site === site.name);
    return [
      element("strong", "", site.name),
      survival(site),
      String(servers.filter((node) => node.state === "serving").length),
      share(members.filter((node) => node.site === site.name && node.self && !node.self.waiting).length, members.length),
      count(servers.reduce((n, node) => n + node.calls, 0)),
    ];
  }), "");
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
