// @ts-check
// The health in the header and the notices at the foot, which are always in view.
import { element, find, timeOfDay, update } from "./dom.js";

const readingMS = 8000;

/** @type {import("./health.js").State | undefined} */
let state;
let outOfDate = "";
let refreshedAt = 0;
let failure = { text: "", read: false };

function show() {
  const health = outOfDate ? ["bad", "No answer"] : state?.health;
  update(find("#health"), health ? [element("span", `pill ${health[0]}`, health[1])] : []);
  update(find("#notices"), [failure.text, outOfDate || state?.alarm].flatMap((text) => (text ? [element("p", "", text)] : [])));
  find("main").classList.toggle("stale", outOfDate !== "");
}

/** @param {import("./health.js").State} latest */
export function showState(latest) {
  state = latest;
  show();
}

export function showUpToDate() {
  outOfDate = "";
  refreshedAt = Date.now();
  if (failure.read && !state?.alarm) failure.text = "";
  show();
}

/** @param {string} why */
export function showOutOfDate(why) {
  outOfDate = `What you see is out of date: ${why}.${refreshedAt ? ` It is from ${timeOfDay(refreshedAt)}.` : ""}`;
  show();
}

/**
 * An action's failure stays until there has been time to read it, and the cluster works.
 * @param {string} text
 */
export function showFailure(text) {
  const shown = (failure = { text, read: false });
  setTimeout(() => Object.assign(shown, { read: true }), readingMS);
  show();
}
