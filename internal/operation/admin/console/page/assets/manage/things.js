// @ts-check
// Makes a screen, with a list and a form, of the description of a kind of provisioned thing.
import { element, link } from "../dom.js";
import { openForm } from "./form.js";
import { heading } from "./frame.js";
import { pagedList, searchBox } from "./list.js";

/**
 * @typedef {import("./edits.js").Thing} Thing
 *
 * @typedef {object} Kind
 * @property {string} path That of its list in the API, and of its screen.
 * @property {string} title
 * @property {string} one
 * @property {string} about
 * @property {string[]} keys The fields that name one. The first is its link in the list.
 * @property {(thing: Thing) => string} name
 * @property {(thing: Thing) => string} at Its path in the API.
 * @property {(thing: Thing) => Record<string, string>} [query]
 * @property {string} [tenantField]
 * @property {import("./list.js").Column[]} columns
 * @property {import("./fields.js").Part[]} parts
 * @property {string} [empty]
 * @property {boolean} [single] A tenant has one at most.
 * @property {(tenant: string) => Thing | Promise<Thing>} [fresh] A new one. Without it, none can be added or deleted.
 * @property {(tenant: string) => Thing} [only] Names the one that there is, which needs no list.
 * @property {(before: Thing, after?: Thing) => string | false} [loses] What a change or a deletion takes with it.
 * @property {(saved: Thing, added: boolean) => Promise<string | false> | string | false} [advice] What to do next.
 */

/** @type {(kind: Kind, root: HTMLElement, place: import("./frame.js").Place, adds: boolean) => import("./frame.js").Tick} */
function openList(kind, root, { address, tenant }, adds) {
  const [key] = kind.keys;
  const search = searchBox(`Search ${kind.title.toLowerCase()}`);
  const label = kind.parts[0].fields.find(({ path }) => path === key)?.label ?? "";
  const list = pagedList({
    path: kind.path,
    query: () => ({ tenant, q: search.value.trim() }),
    filters: [search],
    columns: [[label, (thing) => Object.assign(link(thing[key], ...address, "edit", ...kind.keys.map((field) => thing[field] ?? "")), { className: "opens" })], ...kind.columns],
    empty: () => (search.value ? "Nothing matches your search." : (kind.empty ?? `There are no ${kind.title.toLowerCase()} yet.`)),
  });
  const add = adds ? [Object.assign(link(`Add ${kind.one}`, ...address, "new"), { className: "add" })] : [];
  root.classList.toggle("single", Boolean(kind.single));
  root.replaceChildren(...heading(kind.title, kind.about, ...add), element("div", "filters", search), list.node);
  return list.tick;
}

/** @type {(kind: Kind) => import("./frame.js").Screen} */
export const screenOf = (kind) => ({
  path: kind.path,
  title: kind.title,
  open(root, place, [verb, ...names]) {
    const adds = Boolean(kind.fresh) && !place.grant.read_only;
    if (kind.only) return openForm(root, kind, place, kind.only(place.tenant));
    if (verb === "edit") return openForm(root, kind, place, { tenant: place.tenant, ...Object.fromEntries(kind.keys.map((key, i) => [key, names[i]])) });
    return verb === "new" && adds ? openForm(root, kind, place) : openList(kind, root, place, adds);
  },
});
