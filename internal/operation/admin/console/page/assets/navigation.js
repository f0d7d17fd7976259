// @ts-check
import { element, find, link, update } from "./dom.js";
import { views } from "./views.js";

/** @param {string} part */
function decoded(part) {
  try {
    return decodeURIComponent(part);
  } catch {
    return part;
  }
}

/**
 * Opens the view that the address names, or else the first that the token may see.
 * @param {import("./api.js").Session} session
 */
export async function openView(session) {
  const role = session.grant.tenant ? "tenant" : "operator";
  const offered = views.filter((view) => (view.role ?? role) === role);
  const [path, ...args] = location.hash.slice(2).split("/").map(decoded);
  const chosen = offered.find((view) => view.path === path) ?? offered[0];
  update(find("#tabs"), offered.map((view) => Object.assign(link(view.title, view.path), { ariaCurrent: view === chosen ? "page" : null })));
  find("#tabs [aria-current]").scrollIntoView({ block: "nearest", inline: "nearest" });
  document.title = `${chosen.title} · Stayline`;
  const root = element("div", "view");
  find("main").replaceChildren(root);
  return (await chosen.module).open(root, session, chosen.path === path ? args : []);
}
