// @ts-check
import { Refusal, request } from "./api.js";
import { callsAreDue, hideCalls, showCalls, watchSearch } from "./calls.js";
import { notKnown, showCluster, showHealth } from "./cluster.js";
import { element, find, update } from "./dom.js";
import { showTakeovers } from "./takeovers.js";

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

/**
 * @param {Session} session
 * @returns {Promise<boolean>} Whether the store has a majority.
 */
async function refreshCluster(session) {
  /** @type {import("./cluster.js").Status} */
  const status = await request("status");
  showCluster(status, session);
  const addresses = status.nodes.flatMap((node) => node.addresses).map((ip) => (ip.includes(":") ? `[${ip}]` : ip));
  localStorage.setItem("addresses", addresses.join(" ")); // For the phone, which has no token.
  notices.warnings = status.warnings ?? [];
  if (status.majority) {
    const list = async (/** @type {string} */ path) => (await request(path, { limit: "5000" })).items;
    showTakeovers(status, await list("takeovers"), status.level > 0 ? await list("outages") : undefined);
  } else {
    update(find("#takeovers"), [element("p", "faint", notKnown)]);
  }
  return status.majority;
}

/** Is refreshCluster for a tenant. */
async function refreshService() {
  /** @type {{majority: boolean, serving: boolean}} */
  const { majority, serving } = await request("service");
  notices.warnings = serving ? [] : [majority ? "The service is down: no call has audio, and none can be made." : "The service may be down: its store does not answer."];
  if (serving) update(find("#health"), []);
  else showHealth("bad", "No service");
  return majority;
}

/** @param {Session} session */
async function refresh(session) {
  if (!(await (session.grant.tenant ? refreshService() : refreshCluster(session)))) return hideCalls(notKnown);
  if (callsAreDue()) await showCalls(session);
}

/** @param {string} why */
function showOutOfDate(why) {
  notices.refresh = `What you see is out of date: ${why}.`;
  showHealth("bad", "No answer");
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
  if (grant.tenant) document.querySelectorAll(".cluster").forEach((part) => part.remove());
  watchSearch(session);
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
    await new Promise((resolve) => setTimeout(resolve, refreshMS));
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
window.onhashchange = () => location.reload();
const given = location.hash.slice(1);
history.replaceState(null, "", location.pathname);
signIn(given || sessionStorage.getItem("token"));
