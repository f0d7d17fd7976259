// @ts-check
// The Office tab, in which a tenant manages itself, and the operator any tenant.
import { request } from "../api.js";
import { element, link } from "../dom.js";
import { agents } from "./agents.js";
import { apiPath, frame, heading, task } from "./frame.js";
import { pagedList, searchBox } from "./list.js";
import { messages, recordings } from "./listening.js";
import { kinds } from "./office-kinds.js";
import { screenOf } from "./things.js";

const screens = [
  ...[kinds.phones, kinds.numbers, kinds.groups, kinds.menus, kinds.queues].map(screenOf), agents,
  ...[kinds.rooms, kinds.parking, kinds.music].map(screenOf), messages, recordings,
];

/** @param {HTMLElement} root */
function chooseTenant(root) {
  const search = searchBox("Search tenants");
  const list = pagedList({
    path: "tenants",
    query: () => ({ q: search.value.trim() }),
    filters: [search],
    columns: [["Tenant", ({ name }) => Object.assign(link(name, "office", name), { className: "opens" })], ["Domain", ({ domain }) => domain]],
    empty: () => (search.value ? "Nothing matches your search." : "There are no tenants yet. They are added under Setup."),
  });
  root.append(element("section", "manage", ...heading("Choose an office", "You see a tenant’s office as its own manager does."), element("div", "filters", search), list.node));
  return list.tick;
}

/**
 * A phone can turn the switch too, so it is read again and again.
 * @param {string} tenant
 * @param {boolean} writes
 */
function nightSwitch(tenant, writes) {
  let [night, latest] = [false, 0];
  const state = element("span", "");
  const turn = task("", () => request(apiPath("tenants", tenant), {}, "PATCH", { night: !night }).then(read), { hidden: true });
  async function read() {
    const reading = ++latest;
    const settings = await request(apiPath("tenants", tenant)).catch(() => undefined);
    if (reading !== latest) return;
    night = Boolean(settings?.night);
    state.className = night ? "note warn" : "faint";
    state.textContent = !settings ? "" : night ? "The night switch is on: everything that has opening hours is closed." : "The night switch is off: opening hours apply.";
    Object.assign(turn, { hidden: !settings, textContent: night ? "Turn it off" : "Turn it on" });
  }
  read();
  return { node: element("div", "row wraps night", state, writes ? turn : ""), read };
}

/** @type {import("../views.js").Module["open"]} */
export async function open(root, { grant }, [named, ...args]) {
  const tenant = grant.tenant || named;
  if (!tenant) return chooseTenant(root);
  const night = nightSwitch(tenant, !grant.read_only);
  root.append(element("div", "manage heading", element("div", "row", element("h2", "", tenant), grant.tenant ? "" : link("Choose another", "office")), night.node));
  const tick = await frame(root, screens, { grant, tenant, address: ["office", tenant] }, args);
  return async () => void (await Promise.all([night.read(), tick()]));
}
