// @ts-check
// What a tenant has, as its lists and forms show it.
import { element } from "../dom.js";
import { amount, choice, joined, many, newPassword, newPIN, oneOf, secret, text, toggle, typedItem, unpunctuated } from "./controls.js";
import { destination, freeExtension, supervised } from "./destinations.js";
import { apiPath } from "./frame.js";
import { hoursColumn, openingHours } from "./hours.js";
import { devices, greeting, signInDetails } from "./panels.js";
import { sound } from "./sound.js";

/**
 * @typedef {import("./things.js").Kind} Kind
 * @typedef {import("./fields.js").Field} Field
 * @typedef {import("./edits.js").Thing} Thing
 */

/** @type {(thing: Thing, to?: string) => import("../dom.js").Content} */
const named = ({ tenant }, to) => destination().show(to, { tenant: () => tenant });
/** @type {(thing: Thing, all: string[]) => import("../dom.js").Content} */
const firstFew = ({ tenant }, all) => joined(destination(), all, { tenant: () => tenant }, 3);

/** @type {(path: string, one: string, first: number, more?: () => Thing) => Pick<Kind, "path" | "one" | "keys" | "name" | "at" | "fresh">} */
const withExtension = (path, one, first, more) => ({
  path,
  one,
  keys: ["extension"],
  name: ({ extension }) => `${one} ${extension}`,
  at: ({ tenant, extension }) => apiPath("tenants", tenant, path, extension),
  fresh: async (tenant) => ({ extension: await freeExtension(tenant, first), ...more?.() }),
});

/** @type {Field} */
const extension = { path: "extension", label: "Extension", type: text(), required: true, fixed: true, help: "What colleagues dial to reach it. It cannot be changed later." };

/** @param {string} usual */
export const ownNumber = (usual) => oneOf("numbers", "number", usual, true);

/** @type {(usual?: string) => Field} */
export const record = (usual = "As for the whole office") => ({
  path: "record", label: "Record calls", type: choice([undefined, usual], ["always", "Always"], ["on_demand", "When somebody starts it"], ["never", "Never"]),
});

/** @type {import("./fields.js").Part} */
const mailbox = {
  title: "Voicemail",
  option: { path: "voicemail", label: "Has a mailbox", help: "It takes the calls that are neither answered nor forwarded.", fresh: () => ({}) },
  fields: [
    { path: "voicemail.pin", label: "PIN", type: secret(newPIN), help: "4 to 12 digits. With it, *98 opens the mailbox from any phone." },
    { path: "voicemail.email", label: "Send messages to this e-mail address", type: text("", "email") },
    { path: "voicemail.max_messages", label: "Holds at most", type: amount("messages", "100") },
    { path: "voicemail.max_s", label: "Longest message", type: amount("seconds", "300") },
  ],
  extra: greeting,
};

/** @type {Kind["loses"]} */
const losesMailbox = (before, after) => Boolean(before.voicemail) && !after?.voicemail && "Its mailbox is closed, and the office loses the messages and the greeting in it.";

/** @type {Kind} */
const phones = {
  ...withExtension("phones", "phone", 100, () => ({ password: newPassword() })),
  title: "Phones",
  about: "A phone is one person’s extension. Several devices can share it, and they all ring.",
  loses: losesMailbox,
  advice: async (phone) => Boolean(phone.password) && `${await signInDetails(phone).catch(() => "")} Note its password now, because it is not shown again: ${phone.password}`,
  columns: [
    ["Name", ({ name }) => name ?? ""],
    ["Calls", (phone) => (phone.forward?.always ? element("span", "warn", "Forwarded to ", named(phone, phone.forward.always))
      : phone.do_not_disturb ? element("span", "warn", "Do not disturb") : "Ring the phone")],
    ["Mailbox", ({ voicemail }) => (voicemail ? (voicemail.email ?? "Yes") : "")],
  ],
  parts: [
    {
      fields: [
        extension,
        { path: "name", label: "Name", type: text(), help: "Colleagues see it when this phone calls." },
        { path: "password", label: "Password", type: secret(newPassword), help: "The device signs in with it. After a change, enter it on each device.",
          check: (password) => (password && password.length < 8 ? "A password needs at least 8 characters, or strangers can guess it and call at your cost." : undefined) },
        { path: "do_not_disturb", label: "Do not disturb", type: toggle, help: "The phone does not ring, and counts as busy." },
      ],
      extra: devices,
    },
    {
      title: "Forwarding",
      fields: [
        { path: "forward.always", label: "Forward all calls to", type: destination("Not forwarded"), help: "Choose from the list, or type a name, an extension or an outside number. Empty the box to stop." },
        { path: "forward.busy", label: "When busy", type: destination("The mailbox, if any") },
        { path: "forward.no_answer", label: "When nobody answers", type: destination("The mailbox, if any") },
        { path: "forward.unreachable", label: "When no device is connected", type: destination("As when nobody answers") },
        { path: "ring_s", label: "Ring for", type: amount("seconds", "Automatic"), help: "Automatic is 20 seconds if the call can go on to a forward or a mailbox, and otherwise 60." },
      ],
    },
    mailbox,
    {
      title: "Caller ID, recording and intercom",
      folded: true,
      fields: [
        { path: "caller_id", label: "Number shown on outside calls", type: ownNumber("The office’s") },
        { path: "emergency_caller_id", label: "Number shown on emergency calls", type: ownNumber("As on outside calls") },
        { path: "withhold", label: "Hide the number on outside calls", type: toggle },
        { path: "intercom", label: "Allow intercom", type: toggle, help: "Colleagues can make the phone answer by itself." },
        record(),
      ],
    },
    {
      title: "Supervising",
      folded: true,
      option: { path: "supervisor", label: "May listen to colleagues’ calls", fresh: () => ({}) },
      fields: [
        { path: "supervisor.agents", label: "Whose calls", type: many(supervised), required: true, help: "A queue stands for its agents, and * for everybody." },
        { path: "supervisor.listen_only", label: "May only listen, and not speak", type: toggle },
      ],
    },
    {
      title: "Device settings",
      folded: true,
      fields: [
        { path: "auth_user", label: "User name", type: text("The extension"), help: "A change needs the password again." },
        { path: "realm", label: "Realm", type: text("The office’s domain"), help: "A change needs the password again." },
        { path: "srtp", label: "Offer encrypted audio", type: toggle },
        { path: "require_encryption", label: "Require encryption", type: toggle, help: "A device without TLS and SRTP stops working." },
        { path: "location", label: "Location for emergency calls", type: text("The office’s"), help: "An HTTPS or SIP address that your carrier gives you." },
      ],
    },
  ],
};

const ringing = choice([undefined, "All at once"], [true, "One after another"]);

/** @type {Kind} */
const groups = {
  ...withExtension("groups", "ring group", 200),
  title: "Ring groups",
  about: "A ring group rings several phones, and the first to answer takes the call.",
  loses: losesMailbox,
  columns: [["Members", (group) => firstFew(group, group.members)], ["Ring", (group) => ringing.show(group.in_order, { tenant: () => group.tenant })], hoursColumn],
  parts: [
    {
      fields: [
        extension,
        { path: "members", label: "Members", type: many(destination("Add a name, extension or outside number", (kind) => kind !== "mailbox"), true), required: true },
        { path: "in_order", label: "Ring them", type: ringing },
        { path: "ring_s", label: "Ring for", type: amount("seconds", "Automatic"), help: "Automatic is 20 seconds, or 60 if all ring at once and the call has nowhere else to go." },
        { path: "no_answer", label: "When nobody answers", type: destination("The group’s mailbox, if any") },
      ],
    },
    openingHours,
    mailbox,
  ],
};

/** @type {Kind} */
const menus = {
  ...withExtension("menus", "menu", 500),
  title: "Menus",
  about: "A menu plays a greeting, such as “For sales, press 1”, and sends the caller on. Without keys it is an announcement.",
  columns: [
    ["Keys", (menu) => (menu.keys ? element("div", "", ...Object.entries(menu.keys).map(([key, to]) => element("div", "", `${key}: `, named(menu, to)))) : "None")],
    ["Without a key", (menu) => named(menu, menu.no_input) || "The call ends"],
    hoursColumn,
  ],
  parts: [
    { fields: [extension, { path: "greeting", label: "Greeting", type: sound, required: true, help: "A recording of up to 10 minutes that tells callers the keys, such as a WAV or MP3 file." }] },
    {
      title: "Keys",
      fields: [
        ...[..."1234567890*#"].map((key) => ({ path: `keys.${key}`, label: `Key ${key}`, type: destination("Not used") })),
        { path: "dial_extensions", label: "Callers may dial an extension", type: toggle },
      ],
    },
    {
      title: "When the caller presses nothing",
      fields: [
        { path: "timeout_s", label: "Wait for", type: amount("seconds", "5") },
        { path: "retries", label: "Repeat the greeting", type: amount("times", "2"), help: "An announcement is not repeated unless you say so." },
        { path: "no_input", label: "Then send the call to", type: destination("Nowhere: the call ends") },
      ],
    },
    openingHours,
  ],
};

/** @type {Kind} */
const queues = {
  ...withExtension("queues", "queue", 600),
  title: "Queues",
  about: "A queue keeps callers in order, with music, until one of its agents is free.",
  loses: (_, after) => !after && "The calls of those who are waiting in it end.",
  columns: [["Name", ({ name }) => name ?? ""], ["Agents", (queue) => firstFew(queue, queue.agents)], hoursColumn],
  parts: [
    {
      fields: [
        extension,
        { path: "name", label: "Name", type: text(), help: "The agent’s phone shows it before the caller." },
        { path: "agents", label: "Agents", type: many(destination("Add a name, extension or outside number", (kind) => kind === "phone"), true), required: true },
        { path: "strategy", label: "Offer each call to", type: choice([undefined, "The agent who has been free longest"], ["ring_all", "All free agents"], ["in_order", "The first free agent in the list"]) },
        { path: "ring_s", label: "Ring an agent for", type: amount("seconds", "15") },
        { path: "wrap_s", label: "Rest after each call", type: amount("seconds", "0") },
      ],
    },
    {
      title: "While callers wait",
      fields: [
        { path: "announce_s", label: "Tell them their position every", type: amount("seconds", "Never") },
        { path: "callback", label: "Offer to call them back", type: toggle, help: "A caller presses 1, hangs up and keeps the place." },
        { path: "music", label: "Music", type: sound, help: "Without it, they hear the office’s hold music." },
      ],
    },
    {
      title: "When the queue is too long",
      fields: [
        { path: "max_waiting", label: "Most callers waiting", type: amount("callers", "No limit") },
        { path: "max_wait_s", label: "Longest wait", type: amount("seconds", "No limit") },
        { path: "overflow", label: "Past either limit, send the call to", type: destination("Nowhere: the call ends") },
      ],
    },
    openingHours,
    {
      title: "Priority and recording",
      folded: true,
      fields: [
        { path: "priority", label: "Priority", type: amount("of 100", "0"), help: "An agent of several queues serves the highest first." },
        { path: "priority_numbers", label: "Numbers that go first", type: many(ownNumber("Add a number")), help: "Callers who dial one of these, or call from one, go ahead of the others." },
        record(),
      ],
    },
  ],
};

/** @type {Kind} */
const rooms = {
  ...withExtension("rooms", "room", 800),
  title: "Conference rooms",
  about: "Everybody who dials a room, or is transferred to it, can talk together.",
  columns: [["Most people", ({ max_parties }) => String(max_parties ?? 200)], ["People join", ({ join_muted }) => (join_muted ? "Muted" : "Able to speak")]],
  parts: [{
    fields: [
      extension,
      { path: "max_parties", label: "Holds at most", type: amount("people", "200") },
      { path: "pin", label: "PIN", type: secret(newPIN), help: "4 to 12 digits. Without one, anybody who reaches the room is let in. Note it before you save." },
      { path: "moderator_pin", label: "Moderator’s PIN", type: secret(newPIN), help: "A moderator can lock the room, and mute and remove others." },
      { path: "join_muted", label: "Mute all but moderators as they join", type: toggle },
    ],
  }],
};

/** @type {Kind} */
const parking = {
  ...withExtension("parking", "parking", 700, () => ({ slots: ["701", "702", "703"] })),
  title: "Parking",
  about: "A call that is transferred to the parking extension waits in a slot, and any phone takes it by dialling that slot.",
  single: true,
  empty: "Parking is not set up yet.",
  columns: [["Slots", ({ slots }) => slots.join(", ")], ["Rings back after", ({ return_s }) => `${return_s ?? 120} seconds`]],
  parts: [{
    fields: [
      extension,
      { path: "slots", label: "Slots", type: many(typedItem("Type a free extension, and press Enter")), required: true },
      { path: "return_s", label: "Ring the phone that parked a call after", type: amount("seconds", "120") },
    ],
  }],
};

/** @type {(...more: Field[]) => Kind} */
export const numbersWith = (...more) => ({
  path: "numbers",
  title: "Numbers",
  one: "number",
  about: "These are the public numbers that people call. Each has a destination, and may have opening hours.",
  empty: "There are no numbers yet. The operator adds them, under Setup.",
  keys: ["number"],
  name: ({ number }) => `number ${number}`,
  at: ({ number }) => apiPath("numbers", number),
  columns: [["Name", ({ name }) => name ?? ""], ["Calls go to", (number) => named(number, number.destination)], hoursColumn],
  parts: [
    {
      fields: [
        { path: "number", label: "Number", type: text("", "tel", unpunctuated), required: true, fixed: true, help: "With a plus and its country code, such as +1 202 555 0100." },
        ...more,
        { path: "destination", label: "Calls go to", type: destination(), required: true },
        { path: "name", label: "Name", type: text(), help: "The phone that rings shows it before the caller." },
        record(),
      ],
    },
    openingHours,
  ],
});

/** @type {Kind} */
const music = {
  path: "music",
  title: "Hold music",
  one: "hold music",
  about: "Callers hear this while they are on hold, parked or in a queue that has no music of its own.",
  keys: ["name"],
  tenantField: "name",
  only: (name) => ({ name }),
  name: () => "hold music",
  at: ({ name }) => apiPath("tenants", name),
  columns: [],
  parts: [{ fields: [{ path: "music", label: "Music", type: sound, help: "Up to 10 minutes, such as a WAV or MP3 file." }] }],
};

export const kinds = { phones, numbers: numbersWith(), groups, menus, queues, rooms, parking, music };
