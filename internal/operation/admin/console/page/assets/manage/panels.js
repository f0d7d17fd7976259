// @ts-check
// What a form shows beside the provisioning: a phone's devices, and a mailbox's greeting and lock.
import { request, send } from "../api.js";
import { confirmed, dateTime, element, link, plural } from "../dom.js";
import { apiPath, explained, task } from "./frame.js";
import { fetchSound, player, soundTimeoutMS, upload } from "./sound.js";

/**
 * @typedef {import("../dom.js").Content} Content
 * @typedef {NonNullable<import("./fields.js").Part["extra"]>} Extra
 */

/** @type {(label: string, content: (reload: () => Promise<void>) => Promise<Content[]>) => HTMLElement} */
function panel(label, content) {
  const body = element("div", "rows", "…");
  /** @returns {Promise<void>} */
  const reload = async () => body.replaceChildren(...(await content(reload).catch((error) => [explained(error)])));
  reload();
  return element("div", "field wide", element("span", "label", label), body);
}

/** @param {import("./edits.js").Thing} phone */
export async function signInDetails({ tenant, extension, auth_user }) {
  const { domain } = await request(apiPath("tenants", tenant));
  return `A device signs in as ${extension}@${domain}${auth_user ? `, with the user name ${auth_user}` : ""}.`;
}

/** @type {Extra} */
export const devices = (phone) => panel("Connected devices", async () => {
  /** @type {import("../api.js").Page<{user_agent: string, source: string}>} */
  const { items } = await request("registrations", { tenant: phone.tenant, extension: phone.extension });
  const lines = items.map(({ user_agent, source }) => `${user_agent || "A device"} at ${source}`);
  return [...(lines.length > 0 ? lines : ["None is connected."]).map((line) => element("div", "", line)), element("div", "help", await signInDetails(phone))];
});

/** @type {Extra} */
export const greeting = ({ tenant, extension, voicemail }, writes) => panel("Greeting", async (reload) => {
  if (!voicemail) return ["Save first, and then you can give the mailbox a greeting."];
  const at = apiPath("tenants", tenant, "mailboxes", extension);
  const box = await request(at);
  const own = box.greeting_ms > 0;
  /** @type {(method: string, part: string, body?: Blob) => Promise<void>} */
  const change = (method, part, body) => send(`${at}/${part}`, { method, body, timeoutMS: soundTimeoutMS }).then(reload);
  const mayLose = async () => !(await request(at)).greeting_ms || confirmed("Replace the greeting", "The present one is deleted at once.");
  return [
    element("div", "row wraps",
      own ? player(() => fetchSound(`${at}/greeting`)) : "Callers hear the standard greeting.",
      ...(writes ? upload("Upload a greeting…", async (wav) => (await mayLose()) && change("PUT", "greeting", wav)) : []),
      writes && own ? task("Use the standard greeting", async () => (await mayLose()) && change("DELETE", "greeting")) : ""),
    element("div", "help", writes ? "An upload takes effect at once. " : "", "A greeting can be recorded from a phone, by dialling *98. ",
      link(`${plural(box.new, "new message")}, ${box.saved} heard`, "office", tenant, "messages", extension)),
    box.locked_until ? element("div", "row wraps warn", `Wrong PINs have locked the mailbox until ${dateTime(box.locked_until)}.`, writes ? task("Unlock", () => change("DELETE", "pin")) : "") : "",
  ];
});
