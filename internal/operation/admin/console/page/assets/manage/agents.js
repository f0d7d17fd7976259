// @ts-check
import { request } from "../api.js";
import { element } from "../dom.js";
import { joined } from "./controls.js";
import { destination } from "./destinations.js";
import { apiPath, heading, task } from "./frame.js";
import { pagedList } from "./list.js";

/** @type {Record<string, {tone: string, label: string, changes: Record<string, string>}>} */
const statuses = {
  in: { tone: "good", label: "Logged in", changes: { paused: "Pause", out: "Log out" } },
  paused: { tone: "warn", label: "Paused", changes: { in: "Resume", out: "Log out" } },
  out: { tone: "faint", label: "Logged out", changes: { in: "Log in" } },
};

/** @type {Record<string, string>} */
const states = { idle: "Free", ringing: "Ringing", busy: "On a call", wrap_up: "Resting after a call", missed: "Missed a call", unavailable: "Not connected, on do-not-disturb or forwarded" };

/** @type {import("./frame.js").Screen} */
export const agents = {
  path: "agents",
  title: "Agents",
  open(root, { tenant, grant }) {
    const context = { tenant: () => tenant };
    /** @type {import("./list.js").Column} */
    const buttons = ["", ({ agent, status }) => element("div", "row wraps", ...Object.entries(statuses[status].changes).map(([wanted, label]) =>
      task(label, () => request(apiPath("tenants", tenant, "agents", agent), {}, "PUT", { status: wanted }).then(list.reload))))];
    const list = pagedList({
      path: "agents",
      everyS: 1,
      query: () => ({ tenant }),
      columns: [
        ["Agent", ({ agent }) => destination().show(agent, context)],
        ["Queues", ({ queues }) => joined(destination(), queues, context, 3)],
        ["Status", ({ status }) => element("span", `pill ${statuses[status].tone}`, statuses[status].label)],
        ["Now", ({ state, status }) => (state === "idle" && status !== "in" ? "Not offered calls" : (states[state] ?? state))],
        ...(grant.read_only ? [] : [buttons]),
      ],
      empty: () => "There are no agents yet. A phone becomes one when it is added to a queue.",
    });
    root.replaceChildren(...heading("Agents", "Only agents who are logged in are offered calls. A status holds for all of an agent’s queues."), list.node);
    return list.tick;
  },
};
