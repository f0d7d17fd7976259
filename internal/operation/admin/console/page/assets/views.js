// @ts-check
// The page's tabs, in order. The address #/PATH/A/B opens a view with the arguments A and B.

/**
 * A view fills its root, which is discarded when the address changes. If it returns a function, that is called every second.
 * @typedef {(state: import("./health.js").State) => Promise<void> | void} Refresh
 * @typedef {{open: (root: HTMLElement, session: import("./api.js").Session, args: string[]) => Promise<Refresh | void> | Refresh | void}} Module
 * @typedef {{path: string, title: string, role?: "operator" | "tenant", module: Promise<Module>}} View
 */

/** @type {View[]} */
export const views = [
  { path: "cluster", title: "Cluster", role: "operator", module: import("./cluster.js") },
  { path: "calls", title: "Calls", module: import("./calls.js") },
  { path: "wallboard", title: "Wallboard", module: import("./wallboard.js") },
  { path: "office", title: "Office", module: import("./manage/office.js") },
  { path: "setup", title: "Setup", role: "operator", module: import("./manage/setup.js") },
];
