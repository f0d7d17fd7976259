// @ts-check
// The screens of voice messages and of recorded calls.
import { has, request } from "../api.js";
import { confirmed, dateTime, element } from "../dom.js";
import { destination } from "./destinations.js";
import { apiPath, go, heading, make, task } from "./frame.js";
import { pagedList, searchBox } from "./list.js";
import { download, fetchSound, player } from "./sound.js";

/**
 * @typedef {import("./frame.js").Screen} Screen
 * @typedef {import("./list.js").Column} Column
 */

/** @param {number} ms */
function minutes(ms) {
  const seconds = Math.max(1, Math.floor(ms / 1000));
  return `${Math.floor(seconds / 60)}:${String(seconds % 60).padStart(2, "0")}`;
}

/**
 * @param {"message" | "recording"} one
 * @param {import("./edits.js").Thing} item
 * @param {import("../api.js").Grant} grant
 * @param {() => Promise<void>} changed
 * @param {...HTMLElement} more Other buttons that change it.
 */
function buttons(one, { id, from, at }, grant, changed, ...more) {
  const path = apiPath(`${one}s`, id);
  const remove = task("Delete", async () => {
    if (await confirmed(`Delete the ${one}`, `It is from ${from}, ${dateTime(at)}. This cannot be undone.`)) await request(path, {}, "DELETE").then(changed);
  }, { className: "danger" });
  const sound = has(grant, "listen") ? [player(() => fetchSound(`${path}/audio`)), download(`${path}/audio`, `${one} ${at.slice(0, 10)} ${from}.wav`)] : [];
  return element("div", "row wraps", ...sound, ...(grant.read_only ? [] : [...more, remove]));
}

/** @type {Screen} */
export const messages = {
  path: "messages",
  title: "Messages",
  open(root, { tenant, grant, address }, [extension = ""]) {
    const context = { tenant: () => tenant };
    const mailboxes = destination("All mailboxes", (kind) => kind === "mailbox");
    const mailbox = mailboxes.edit(extension && `voicemail:${extension}`, (chosen = "") => go(...address, chosen.replace("voicemail:", "")), context);
    mailbox.querySelector("input")?.setAttribute("aria-label", "Mailbox");
    const folder = make("select", { ariaLabel: "Which messages" }, new Option("New and heard", ""), new Option("New", "new"), new Option("Heard", "saved"));
    /** @type {Column} */
    const controls = ["", (message) => buttons("message", message, grant, list.reload,
      task(message.heard ? "Mark as new" : "Mark as heard", () => request(apiPath("messages", message.id), {}, "PATCH", { heard: !message.heard }).then(list.reload)))];
    const list = pagedList({
      path: "messages",
      query: () => ({ tenant, extension, folder: folder.value }),
      filters: [folder],
      columns: [
        ["Left", ({ at, heard }) => element("span", "", dateTime(at), " ", heard ? "" : element("span", "pill good", "New"))],
        ["For", ({ extension, former }) => (former ? `Closed mailbox ${extension}` : destination().show(extension, context))],
        ["From", ({ from, from_name }) => element("span", "", element("bdi", "", from_name), " ", from)],
        ["Length", ({ length_ms }) => minutes(length_ms)],
        controls,
      ],
      empty: () => (extension || folder.value ? "No message matches." : "There are no messages. Callers can leave one at any phone or ring group that has a mailbox."),
    });
    root.replaceChildren(...heading("Messages", "Voice messages are listed by mailbox, with the oldest first."), element("div", "filters", mailbox, folder), list.node);
    return list.tick;
  },
};

const weekMS = 7 * 24 * 3600 * 1000;

/** @type {Screen} */
export const recordings = {
  path: "recordings",
  title: "Recordings",
  open(root, { tenant, grant }) {
    const search = searchBox("Number or extension");
    const since = make("input", { type: "date", max: "9999-12-31", valueAsDate: new Date(Date.now() - weekMS) });
    /** @type {Column} */
    const controls = ["", (recording) => buttons("recording", recording, grant, list.reload)];
    const list = pagedList({
      path: "recordings",
      query: () => ({ tenant, q: search.value.trim(), since: since.value > "1971" ? new Date(`${since.value}T00:00`).toISOString() : "" }),
      filters: [search, since],
      columns: [
        ["Began", ({ at }) => dateTime(at)],
        ["From", ({ from }) => from],
        ["To", ({ to }) => to],
        ["Length", ({ length_ms, lost_ms }) => minutes(length_ms) + (lost_ms ? ` (${minutes(lost_ms)} lost)` : "")],
        controls,
      ],
      empty: () => `No recording matches${since.value ? "; try an earlier date" : ""}. Calls are recorded where a phone, number or queue has “Record calls” set.`,
    });
    root.replaceChildren(...heading("Recordings", "Recorded calls are listed from the date that you choose, with the oldest first."),
      element("div", "filters", search, element("label", "row", "From", since)), list.node);
    return list.tick;
  },
};
