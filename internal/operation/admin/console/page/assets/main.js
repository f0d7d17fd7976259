// @ts-check
import { isSignedOut, node, reason, Refusal, request } from "./api.js";
import { find } from "./dom.js";
import { readState } from "./health.js";
import { closeView, refreshView } from "./navigation.js";
import { findAnotherNode, learnNodes } from "./nodes.js";
import { showFailure, showOutOfDate, showState, showUpToDate } from "./notices.js";
import { staysForEdits } from "./unsaved.js";
import { views, viewsOf } from "./views.js";

const refreshMS = 1000;
/** Longer than a node usually takes to find that the store has no majority. */
const overdueMS = 2500;

function signOut(why = "") {
  if (!sessionStorage.getItem("token")) return;
  sessionStorage.clear();
  sessionStorage.setItem("signed out", why);
  // The reload hangs if the node that served the page has gone.
  for (const part of ["main", "#tabs", "#health"]) find(part).replaceChildren();
  find("#who").textContent = "Signed out";
  if (node && new URL(node).origin !== location.origin) location.assign(new URL("/", node));
  else location.reload();
}

/** @param {string} why */
function doubtNode(why) {
  showOutOfDate(why);
  findAnotherNode();
}

/** @param {unknown} error */
function refreshFailed(error) {
  if (isSignedOut(error)) signOut("You were signed out, because your token has been revoked.");
  else doubtNode(reason(error));
}

/** @param {import("./api.js").Grant} grant */
async function run(grant) {
  /** @type {import("./health.js").State | undefined} */
  let state;
  let wake = () => {};
  /** @type {import("./api.js").Session} */
  const session = {
    grant,
    act: async (action) => showFailure(await action().then(() => "", (error) => `That failed: ${reason(error)}.`)),
    refresh: () => refreshView(session, state).catch(refreshFailed),
  };

  async function refreshAll() {
    // A node without a majority is slow to say so, and the page then claims nothing that could be out of date.
    const overdue = setTimeout(() => (state?.majority === false ? findAnotherNode() : doubtNode("the node has not answered yet")), overdueMS);
    try {
      state = await readState(grant);
      showState(state);
      if (state.majority) learnNodes();
      else findAnotherNode();
      await refreshView(session, state);
      showUpToDate();
    } finally {
      clearTimeout(overdue);
    }
  }

  find("#who").textContent = [grant.name, grant.tenant, grant.read_only && "read-only"].filter(Boolean).join(" · ");
  find("#sign-in").hidden = true;
  find("main").hidden = find("#sign-out").hidden = false;
  addEventListener("hashchange", (event) => {
    if (staysForEdits(event)) return;
    closeView();
    session.refresh();
  });
  document.addEventListener("visibilitychange", () => document.hidden || wake());
  session.refresh();
  for (;;) {
    if (document.hidden) showOutOfDate("the page was in the background");
    else await refreshAll().catch(refreshFailed);
    await new Promise((resolve) => setTimeout((wake = () => resolve(0)), refreshMS));
  }
}

/** @param {string | null} token */
async function signIn(token) {
  find("#sign-in-error").textContent = sessionStorage.getItem("signed out");
  sessionStorage.removeItem("signed out");
  try {
    if (token) {
      sessionStorage.setItem("token", token);
      const grant = await request("token");
      if (viewsOf(grant).length === 0) throw new Refusal(403, "the page needs a token with the scope read, write or wallboard");
      return run(grant);
    }
  } catch (error) {
    find("#sign-in-error").textContent = `Cannot sign in: ${reason(error)}.`;
  }
  find("#sign-in").hidden = false;
}

find("#sign-out").onclick = () => signOut();
find("#sign-in").onsubmit = (event) => {
  event.preventDefault();
  signIn(/** @type {HTMLInputElement} */ (find("#token")).value.trim());
};
// The address may begin with a token: #TOKEN/PATH.
function tokenInAddress() {
  const [first] = location.hash.slice(1).split("/");
  if (!views.some((view) => view.path === first)) return first;
  history.replaceState(null, "", `#/${location.hash.slice(1)}`);
  return "";
}
addEventListener("hashchange", () => tokenInAddress() && location.reload());
const given = tokenInAddress();
history.replaceState(null, "", location.pathname + location.hash.replace(given, ""));
signIn(given || sessionStorage.getItem("token"));
