// @ts-check
import { request } from "../api.js";
import { picked, unpunctuated } from "./controls.js";
import { apiPath } from "./frame.js";

/** @typedef {{destination: string, kind: string, name?: string}} Target */

/** @type {(tenant: string, query: Record<string, string>) => Promise<Target[]>} */
const targets = async (tenant, query) => (tenant ? (await request(apiPath("tenants", tenant, "destinations"), query)).items : []);

/** @param {Target} target */
function labelOf({ destination, kind, name }) {
  const what = `${kind === "group" ? "ring group" : kind} ${destination.replace("voicemail:", "")}`;
  return name ? `${name} (${what})` : what[0].toUpperCase() + what.slice(1);
}

/** @param {Target} target */
const optionOf = (target) => ({ value: target.destination, label: labelOf(target), name: target.name });

const mostAtOnce = 200;
/** @type {Map<string, {asked: Set<string>, found: Promise<Target[]>}>} By tenant, the question that has not been sent yet. */
const batches = new Map();
/** @type {Promise<unknown>} They go one at a time, since a token may have few requests at once. */
let last = Promise.resolve();

/**
 * Names a destination as people know it. A whole list or form takes one request.
 * @param {string} tenant
 * @param {string} to
 */
async function describe(tenant, to) {
  if (!/^(voicemail:)?[\w*.-]{1,40}$/.test(to)) return to;
  let batch = batches.get(tenant);
  if (!batch || batch.asked.size === mostAtOnce) {
    const asked = new Set();
    const found = last.then(() => {
      if (batches.get(tenant)?.asked === asked) batches.delete(tenant);
      return targets(tenant, { only: [...asked].join() }).catch(() => []);
    });
    last = found;
    batches.set(tenant, (batch = { asked, found }));
  }
  batch.asked.add(to);
  const target = (await batch.found).find(({ destination }) => destination === to);
  return target ? labelOf(target) : to;
}

/** @type {(placeholder?: string, fits?: (kind: string) => boolean) => import("./controls.js").Type} */
export const destination = (placeholder = "Name, extension or outside number", fits = () => true) => picked(({ tenant }) => ({
  placeholder,
  parse: unpunctuated,
  label: (to) => describe(tenant(), to),
  async search(typed) {
    const found = (await targets(tenant(), { q: typed })).filter(({ kind }) => fits(kind));
    const number = unpunctuated(typed);
    const outside = /^\+?\d{7,}$/.test(number) && found[0]?.destination !== number ? [{ value: number, label: `Outside number ${number}` }] : [];
    // Beside phones, a person’s name stands for the phone and not for its mailbox.
    const named = (/** @type {Target} */ target) => (target.kind === "mailbox" && fits("phone") ? { name: `mailbox ${target.destination.split(":")[1]}` } : {});
    return [...found.map((target) => ({ ...optionOf(target), ...named(target) })), ...outside];
  },
}), true);

/** Is a phone, a queue or everybody. */
export const supervised = picked(({ tenant }) => ({
  placeholder: "Add a phone or a queue",
  closed: true,
  label: (to) => describe(tenant(), to),
  async search(typed) {
    const found = typed === "*" ? [] : (await targets(tenant(), { q: typed })).filter(({ kind }) => kind === "phone" || kind === "queue");
    return [...found.map(optionOf), ...("*".startsWith(typed) ? [{ value: "*", label: "Everybody" }] : [])];
  },
}), true);

/**
 * Suggests the first free extension of a hundred.
 * @param {string} tenant
 * @param {number} first
 */
export async function freeExtension(tenant, first) {
  const hundred = Array.from({ length: 100 }, (_, i) => String(first + i));
  const taken = (await targets(tenant, { only: hundred.join() })).map((target) => target.destination);
  return hundred.find((extension) => !taken.includes(extension) && !/^11\d$/.test(extension)); // Those are emergency numbers in many countries.
}
