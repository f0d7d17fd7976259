// @ts-check
import { Refusal, request } from "./api.js";
import { element, find, update } from "./dom.js";
import { readState } from "./health.js";
import { openView } from "./navigation.js";

/** @typedef {import("./api.js").Session} Session */

const refreshMS = 1000;
/** Longer than a node takes to find that the store has no majority. */
const overdueMS = 2500;

/** @type {{action: string, refresh: string, warnings: string[]}} */
const notices = { action: "", refresh: "", warnings: [] };

function showNotices() {
  find("main").classList.toggle("stale", notices.refresh !== "");
  const failures = [notices.action, notices.refresh].filter(Boolean).map((text) => element("p", "bad", text));
  update(find("#notices"), [...failures, ...notices.warnings.map((text) => element("p", "warn", text))]);
}

/** @param {unknown} error */
const reason = (error) => (error instanceof Refusal ? error.message : "the node does not answer");

function signOut() {
  sessionStorage.clear();
  location.reload();
}

/** @param {import("./health.js").Health} [health] */
const showHealth = (health) => update(find("#health"), health ? [element("span", `pill ${health[0]}`, health[1])] : []);

/** @type {import("./views.js").Refresh | void} */
let refreshView;

/** @param {Session} session */
async function refresh(session) {
  const state = await readState(session.grant);
  notices.warnings = state.warnings;
  showHealth(state.health);
  await refreshView?.(state);
}

/** @param {string} why */
function showOutOfDate(why) {
  notices.refresh = `What you see is out of date: ${why}.`;
  showHealth(["bad", "No answer"]);
  showNotices();
}

/** @param {import("./api.js").Grant} grant */
async function run(grant) {
  /** @type {Session} */
  const session = {
    grant,
    async act(action) {
      notices.action = await action().then(() => "", (error) => `That failed: ${reason(error)}.`);
      showNotices();
      if (notices.action) find("#notices").scrollIntoView();
    },
  };
  find("#who").textContent = [grant.name, grant.tenant, grant.read_only && "read-only"].filter(Boolean).join(" · ");
  find("#sign-in").hidden = true;
  find("main").hidden = find("#sign-out").hidden = false;
  let wake = () => {};
  const navigate = () => session.act(async () => {
    const address = location.hash;
    refreshView = undefined;
    const opened = await openView(session);
    if (address === location.hash) refreshView = opened;
    wake();
  });
  addEventListener("hashchange", navigate);
  await navigate();
  for (;;) {
    const overdue = setTimeout(() => showOutOfDate("the node has not answered yet"), overdueMS);
    try {
      if (!document.hidden) await refresh(session);
      notices.refresh = "";
    } catch (error) {
      if (error instanceof Refusal && error.status === 401) return signOut();
      showOutOfDate(reason(error));
    } finally {
      clearTimeout(overdue);
    }
    showNotices();
    await new Promise((resolve) => setTimeout((wake = () => resolve(0)), refreshMS));
  }
}

/** @param {string | null} token */
async function signIn(token) {
  try {
    if (token) {
      sessionStorage.setItem("token", token);
      return run(await request("token"));
    }
  } catch (error) {
    find("#sign-in-error").textContent = `Cannot sign in: ${reason(error)}.`;
  }
  find("#sign-in").hidden = false;
}

find("#sign-out").onclick = signOut;
find("#sign-in").onsubmit = (event) => {
  event.preventDefault();
  signIn(/** @type {HTMLInputElement} */ (find("#token")).value.trim());
};
// The address may begin with a token: #TOKEN/PATH.
const tokenInAddress = () => location.hash.slice(1).split("/")[0];
addEventListener("hashchange", () => tokenInAddress() && location.reload());
const given = tokenInAddress();
history.replaceState(null, "", location.pathname + location.hash.replace(given, ""));
signIn(given || sessionStorage.getItem("token"));
