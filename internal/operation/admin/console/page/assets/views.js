// @ts-check
// The page's tabs, in order. The address #/PATH/A/B opens a view with the arguments A and B.
import { has } from "./api.js";

/**
 * A view fills its root, which is discarded when the address changes. If it returns a function, that is called every second.
 * @typedef {(state: import("./health.js").State) => Promise<void> | void} Refresh
 * @typedef {{open: (root: HTMLElement, session: import("./api.js").Session, args: string[]) => Promise<Refresh | void> | Refresh | void}} Module
 * @typedef {{path: string, title: string, role?: "operator" | "tenant", scope?: string, module: Promise<Module>}} View A token needs the scope read, or else the view's own.
 */

/** @type {View[]} */
export const views = [
  { path: "cluster", title: "Cluster", role: "operator", module: import("./cluster.js") },
  { path: "calls", title: "Calls", module: import("./calls.js") },
  { path: "wallboard", title: "Wallboard", scope: "wallboard", module: import("./wallboard.js") },
  { path: "office", title: "Office", module: import("./manage/office.js") },
  { path: "setup", title: "Setup", role: "operator", module: import("./manage/setup.js") },
];

/** @param {import("./api.js").Grant} grant */
export function viewsOf(grant) {
  const role = grant.tenant ? "tenant" : "operator";
  return views.filter((view) => (view.role ?? role) === role && (has(grant, "read") || has(grant, view.scope ?? "read")));
}
