// @ts-check
// What a form has changed, and how that meets what somebody else changed meanwhile. A path is such as "forward.busy".

/** @typedef {Record<string, any>} Thing */

/** @param {unknown} value */
const isObject = (value) => typeof value === "object" && value !== null && !Array.isArray(value);

/** @type {(a: unknown, b: unknown) => boolean} */
const same = (a, b) => JSON.stringify(a) === JSON.stringify(b);

/** @type {(path: string, outer: string) => boolean} */
export const within = (path, outer) => `${path}.`.startsWith(`${outer}.`);

/** A key can have a dot, as a trunk’s name does. In a path that is this character. */
const dot = "\0";

/** @type {(thing: Thing, path: string) => any} */
export const valueAt = (thing, path) => path.split(".").reduce((inner, step) => inner?.[step.replaceAll(dot, ".")], thing);

/**
 * @param {Thing} thing
 * @param {string} path
 * @param {unknown} value
 */
export function setAt(thing, path, value) {
  const [first, ...rest] = path.split(".");
  const step = first.replaceAll(dot, ".");
  if (rest.length === 0) return void (thing[step] = value);
  if (!thing[step]) implied.add((thing[step] = {}));
  setAt(thing[step], rest.join("."), value);
  if (implied.has(thing[step]) && same(thing[step], {})) delete thing[step];
}

/** The objects that exist only to hold a value, and go with their last. An empty one can be a setting, as voicemail is. */
const implied = new WeakSet();

/**
 * Returns the paths at which two things differ. A list counts as one value.
 * @param {Thing} before
 * @param {Thing} after
 * @returns {string[]}
 */
export function differences(before, after) {
  return Object.keys({ ...before, ...after }).flatMap((key) => {
    if (same(before[key], after[key])) return [];
    const inner = isObject(after[key]) ? differences(before[key] ?? {}, after[key]) : [];
    const step = key.replaceAll(".", dot);
    return inner.length > 0 || (isObject(before[key]) && isObject(after[key])) ? inner.map((path) => `${step}.${path}`) : [step];
  });
}

/**
 * Names only what differs (RFC 7396), so fields that no form shows stay as they are.
 * @param {Thing} before
 * @param {Thing} after
 */
export function mergePatch(before, after) {
  const patch = {};
  for (const path of differences(before, after)) setAt(patch, path, valueAt(after, path) ?? null);
  return patch;
}

/**
 * Makes the edits that led from base to mine again on theirs, and lists the paths at which that overrules them.
 * @param {Thing} base
 * @param {Thing} mine
 * @param {Thing} theirs
 * @param {string[]} sent Paths of a save that got no answer. They count as edits even if the user has changed them back.
 * @param {string[]} ofTenant Paths whose values name something of the thing’s tenant. They go with whoever chose that tenant.
 */
export function rebase(base, mine, theirs, sent, ofTenant) {
  const merged = structuredClone(theirs);
  // Where both have an object, as when both turn on a mailbox, only what is in it can differ.
  const isValue = (/** @type {string} */ path) => !isObject(valueAt(mine, path)) || !isObject(valueAt(theirs, path));
  const theirPaths = differences(base, theirs).filter(isValue);
  /** @type {Set<string>} */
  const conflicts = new Set();
  for (const path of [...differences(base, mine), ...sent].filter(isValue)) {
    const other = theirPaths.find((their) => within(path, their) || within(their, path));
    const outer = other && within(path, other) ? other : path;
    if (other && !same(valueAt(mine, outer), valueAt(theirs, outer))) conflicts.add(outer);
    setAt(merged, outer, valueAt(mine, outer));
    const [option] = outer.split(".");
    if (isObject(mine[option]) && !implied.has(mine[option])) implied.delete(merged[option]);
  }
  const [mover, other] = merged.tenant === mine.tenant ? [mine, theirs] : [theirs, mine];
  const moved = mine.tenant === theirs.tenant ? [] : ofTenant;
  const dropped = moved.filter((path) => valueAt(other, path) !== undefined && !same(valueAt(other, path), valueAt(base, path)));
  const chosen = moved.map((path) => valueAt(mover, path));
  moved.forEach((path, i) => (setAt(merged, path, chosen[i]), conflicts.delete(path)));
  return { merged, conflicts: [...conflicts], dropped };
}
