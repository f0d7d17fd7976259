// @ts-check
// What only the operator has, as its lists and forms show it.
import { link } from "../dom.js";
import { amount, choice, many, newPassword, oneOf, pairs, secret, text, toggle, typedItem } from "./controls.js";
import { destination } from "./destinations.js";
import { apiPath } from "./frame.js";
import { numbersWith, ownNumber, record } from "./office-kinds.js";

/**
 * @typedef {import("./things.js").Kind} Kind
 * @typedef {import("./fields.js").Field} Field
 */

/** @type {(path: string, one: string, key: string) => Pick<Kind, "path" | "one" | "keys" | "name" | "at" | "fresh">} */
const topLevel = (path, one, key) => ({ path, one, keys: [key], name: (thing) => `${one} ${thing[key]}`, at: (thing) => apiPath(path, thing[key]), fresh: () => ({}) });

/** @param {string} placeholder */
const tenant = (placeholder) => oneOf("tenants", "name", placeholder);

/** @type {(path: string, label: string, help: string) => Field[]} */
const webhook = (path, label, help) => [
  { path, label: `${label} webhook`, type: text("https://", "url"), help },
  { path: `${path}_secret`, label: `${label} webhook’s secret`, type: secret(newPassword), help: "It signs what is sent, and has at least 16 characters." },
];

/** @type {Kind} */
const tenants = {
  ...topLevel("tenants", "tenant", "name"),
  title: "Tenants",
  about: "A tenant is one customer, with extensions of its own. Its phones, menus and queues are under Office.",
  tenantField: "name",
  loses: (_, after) => !after && "All its phones, numbers, menus, queues, messages, recordings and tokens go with it. This cannot be undone.",
  advice: (_, added) => added && "Open its office to add phones. Its own manager needs a token from “stayline token create NAME --tenant TENANT”.",
  columns: [["Domain", ({ domain }) => domain], ["Caller ID", ({ caller_id }) => caller_id ?? ""], ["", ({ name }) => link("Open its office", "office", name)]],
  parts: [
    {
      fields: [
        { path: "name", label: "Name", type: text(), required: true, fixed: true, help: "It cannot be changed later." },
        { path: "domain", label: "Domain", type: text(), required: true, help: "Such as acme.example.com. Phones sign in as EXTENSION@DOMAIN." },
        { path: "caller_id", label: "Caller ID", type: ownNumber("None"), help: "The number shown on outside and emergency calls, unless a phone has its own." },
        { path: "require_encryption", label: "Require encryption", type: toggle, help: "Its phones must use TLS and SRTP." },
      ],
    },
    {
      title: "Dialling",
      fields: [
        { path: "country_code", label: "Country code", type: text("1"), help: "Without the plus." },
        { path: "area_code", label: "Area code", type: text(), help: "It goes before a local number, which is refused without it." },
        { path: "national_prefix", label: "National prefix", type: text("As usual for the country code") },
        { path: "international_prefix", label: "International prefix", type: text("As usual for the country code") },
        { path: "allow", label: "International and premium prefixes allowed", type: many(typedItem("Type a prefix such as +44, and press Enter")), help: "All others are barred. A plus alone allows all." },
      ],
    },
    {
      title: "Limits",
      folded: true,
      fields: [
        { path: "max_calls", label: "Outside calls at once", type: amount("calls", "100") },
        { path: "max_call_s", label: "Longest call", type: amount("seconds", "14400") },
        { path: "storage_mb", label: "Room for messages and greetings", type: amount("MB", "1000") },
        { path: "message_days", label: "Keep messages for", type: amount("days", "Until deleted") },
      ],
    },
    {
      title: "Emergency calls",
      folded: true,
      fields: [
        { path: "location", label: "Location", type: text(), help: "An HTTPS or SIP address at which the carrier finds it." },
        { path: "emergency_notify", label: "Phones that are told of each emergency call", type: many(destination("Add a phone", (kind) => kind === "phone")) },
        ...webhook("emergency_webhook", "Emergency", "It is told of each emergency call."),
      ],
    },
    {
      title: "Recording",
      folded: true,
      fields: [
        record("Only where a phone, number or queue says so"),
        { path: "announce_recording", label: "Tell both ends when a recording begins", type: toggle },
        { path: "recording_mb", label: "Room for recordings", type: amount("MB", "no limit"), help: "An hour takes 58 MB." },
        { path: "recording_days", label: "Keep recordings for", type: amount("days", "Until deleted") },
        ...webhook("recording_webhook", "Recording", "It is told of each finished recording."),
      ],
    },
    { title: "Mobile apps", folded: true, fields: webhook("push_webhook", "Push", "It wakes a sleeping mobile for a call.") },
  ],
};

const officeNumbers = numbersWith({ path: "tenant", label: "Tenant", type: tenant("Choose a tenant"), required: true });

/** @type {Kind} */
const numbers = {
  ...officeNumbers,
  empty: undefined,
  fresh: () => ({}),
  loses: (before, after) => before.tenant !== after?.tenant && `Calls to it no longer reach ${before.tenant}.`,
  columns: [["Tenant", (number) => number.tenant], ...officeNumbers.columns],
};

/** @param {string} typed */
const asNetwork = (typed) => (!typed || typed.includes("/") ? typed : `${typed}/${typed.includes(":") ? 128 : 32}`);

/** @param {string[]} networks */
function checkNetworks(networks) {
  const wrong = networks.find((network) => {
    const [ip, bits] = network.split("/");
    return !(ip.includes(":") ? URL.canParse(`http://[${ip}]`) && Number(bits) <= 128 : /^[\d.]+$/.test(ip) && URL.parse(`http://${ip}`)?.hostname === ip && Number(bits) <= 32);
  });
  return wrong && `${wrong} is not a network of IP addresses.`;
}

/** @type {Kind} */
const trunks = {
  ...topLevel("trunks", "trunk", "name"),
  title: "Trunks",
  about: "A trunk connects the cluster to a carrier. Routes say which calls leave through it.",
  advice: (trunk, added) => added && !trunk.serves && "Add it to a route and to the emergency numbers, so that calls leave through it.",
  columns: [["Host", ({ host }) => host], ["Transport", ({ transport }) => (transport ?? "udp").toUpperCase()], ["Registers", ({ register, username }) => (register ? `As ${username}` : "No")]],
  parts: [
    {
      fields: [
        { path: "name", label: "Name", type: text(), required: true, fixed: true, help: "Letters, digits, dots and dashes. It cannot be changed later." },
        { path: "host", label: "Host", type: text(), required: true, help: "The carrier’s DNS name or IP address, with or without a port." },
        { path: "transport", label: "Transport", type: choice([undefined, "UDP"], ["tcp", "TCP"], ["tls", "TLS"]) },
        { path: "sources", label: "Other networks that its calls come from", type: many(typedItem("Type one such as 198.51.100.0/28, and press Enter", asNetwork)), check: checkNetworks },
        { path: "disabled", label: "Out of service", type: toggle, help: "Calls that are up go on. An emergency call still tries it last." },
      ],
    },
    {
      title: "Account",
      fields: [
        { path: "username", label: "User name", type: text() },
        { path: "password", label: "Password", type: secret() },
        { path: "register", label: "Register with the carrier", type: toggle, help: "Leave it off if the carrier knows you by your addresses." },
        { path: "register_s", label: "Register every", type: amount("seconds", "600") },
        { path: "domain", label: "Domain", type: text("The host") },
      ],
    },
    {
      title: "Numbers",
      folded: true,
      fields: [
        { path: "number_format", label: "The carrier writes numbers as", type: choice([undefined, "+12025550100"], ["e164", "12025550100"], ["national", "National numbers"]) },
        { path: "country_code", label: "Country code of national numbers", type: text() },
        { path: "called_number", label: "The called number is in", type: choice([undefined, "The Request-URI"], ["to", "To"], ["p-called-party-id", "P-Called-Party-ID"]) },
      ],
    },
    {
      title: "What the carrier asks for",
      folded: true,
      fields: [
        { path: "prefix", label: "Prefix before each called number", type: text() },
        { path: "from_user", label: "User in From", type: text("The caller’s number") },
        { path: "contact_host", label: "Host in Contact", type: text("Our address") },
        { path: "codecs", label: "Codecs, in order", type: many(typedItem("Type pcmu, pcma, g722, g729 or opus, and press Enter", (typed) => typed), true) },
        { path: "headers", label: "Headers to add", type: pairs("X-Account: 1234"), help: "One to a line." },
        { path: "pass_headers", label: "Headers to pass on", type: many(typedItem("Type one such as User-to-User, and press Enter", (typed) => typed)) },
      ],
    },
    {
      title: "Security",
      folded: true,
      fields: [
        { path: "srtp", label: "Offer encrypted audio", type: toggle },
        { path: "require_encryption", label: "Require encryption", type: toggle, help: "The transport must be TLS." },
        { path: "sign", label: "Sign calls to it (STIR/SHAKEN)", type: toggle },
        { path: "verify", label: "Verify calls from it (STIR/SHAKEN)", type: toggle },
      ],
    },
    {
      title: "Limits, address and role",
      folded: true,
      fields: [
        { path: "max_calls", label: "Calls at once", type: amount("calls", "1000") },
        { path: "calls_per_s", label: "The carrier’s limit on new calls", type: amount("a second", "None") },
        { path: "reinvites_per_s", label: "The carrier’s limit on re-INVITEs", type: amount("a second", "None") },
        { path: "max_probed_calls", label: "Silent calls that a server probes often", type: amount("calls", "Up to 64"), help: "These are billed to the second even if their party vanishes." },
        { path: "address", label: "Service address", type: text("Chosen by the cluster"), help: "The one that its signalling leaves from, or “any”." },
        { path: "serves", label: "Is a feature server for", type: many(tenant("Add a tenant")), help: "Leave it empty for a carrier. A feature server may call as any of these tenants." },
      ],
    },
  ],
};

/** @type {Field} */
const trunksInOrder = { path: "trunks", label: "Trunks", type: many(oneOf("trunks", "name", "Add a trunk"), true), required: true, help: "They are tried in this order." };

/** @type {import("./list.js").Column} */
const trunksColumn = ["Trunks", (thing) => thing.trunks.join(", ")];

/** @type {Kind} */
const routes = {
  ...topLevel("routes", "route", "prefix"),
  title: "Routes",
  about: "A route sends outside calls to trunks. The longest prefix wins, and a tenant’s own route wins over a general one.",
  empty: "There are no routes yet, so nobody can call an outside number.",
  keys: ["prefix", "tenant"],
  query: (route) => ({ tenant: route.tenant ?? "" }),
  fresh: () => ({ prefix: "+" }),
  columns: [["For", (route) => route.tenant ?? "All tenants"], trunksColumn],
  parts: [{
    fields: [
      { path: "prefix", label: "Prefix", type: text(), required: true, fixed: true, help: "A plus alone matches every number, and +44 those of one country. Without a plus it matches short numbers." },
      { path: "tenant", label: "Only for the tenant", type: tenant("All tenants"), fixed: true },
      trunksInOrder,
      { path: "weights", label: "Shares of the calls", type: pairs("north: 3", (typed) => (/^\d+$/.test(typed) ? Number(typed) : typed)), help: "One trunk to a line. A trunk without a share is a spare." },
    ],
  }],
};

/** @type {Kind} */
const emergency = {
  ...topLevel("emergency", "emergency number", "number"),
  title: "Emergency numbers",
  about: "An emergency number is matched as it is dialled, before every other rule. A tenant’s own wins over its country’s, and that over one for all tenants.",
  empty: "There are no emergency numbers yet, so nobody can make an emergency call.",
  keys: ["number", "tenant", "country_code"],
  query: (number) => ({ tenant: number.tenant ?? "", country_code: number.country_code ?? "" }),
  loses: (before, after) => !after && (before.tenant || before.country_code
    ? "Its tenants will not be able to call it as an emergency number, unless it is listed for them in another way."
    : "No phone will be able to call it as an emergency number."),
  columns: [["For", (number) => number.tenant ?? (number.country_code ? `Tenants in +${number.country_code}` : "All tenants")], trunksColumn],
  parts: [{
    fields: [
      { path: "number", label: "Number", type: text("", "tel"), required: true, fixed: true, help: "Such as 911 or 112." },
      { path: "tenant", label: "Only for the tenant", type: tenant("All tenants"), fixed: true },
      { path: "country_code", label: "Only for the country code", type: text("All countries"), fixed: true, help: "Such as 44. Give a tenant or a country code, but not both." },
      trunksInOrder,
    ],
  }],
};

export const kinds = [tenants, numbers, trunks, routes, emergency];
