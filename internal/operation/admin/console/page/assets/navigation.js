// @ts-check
import { Refusal } from "./api.js";
import { element, find, link, update } from "./dom.js";
import { viewsOf } from "./views.js";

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
async function openView(session) {
  const offered = viewsOf(session.grant);
  const [path, ...args] = location.hash.slice(2).split("/").map(decoded);
  const chosen = offered.find((view) => view.path === path) ?? offered[0];
  update(find("#tabs"), offered.map((view) => Object.assign(link(view.title, view.path), { ariaCurrent: view === chosen ? "page" : null })));
  find("#tabs [aria-current]").scrollIntoView({ block: "nearest", inline: "nearest" });
  document.title = `${chosen.title} · Stayline`;
  const root = element("div", "view");
  find("main").replaceChildren(root);
  const module = await chosen.module;
  try {
    if (root.isConnected) return await module.open(root, session, chosen.path === path ? args : []);
  } catch (error) {
    if (!(error instanceof Refusal && [403, 404].includes(error.status))) throw error;
    root.append(element("section", "bad", `This cannot be shown: ${error.message}.`));
  }
}

/** @type {ReturnType<typeof openView> | undefined} */
let current;

export function closeView() {
  current = undefined;
}

/**
 * Opens the view first, if it is closed or could not be opened.
 * @param {import("./api.js").Session} session
 * @param {import("./health.js").State | undefined} state
 */
export async function refreshView(session, state) {
  const opening = (current ??= openView(session));
  const refresh = await opening.catch((error) => {
    if (current !== opening) return;
    closeView();
    throw error;
  });
  if (state && refresh && current === opening) await refresh(state);
}
