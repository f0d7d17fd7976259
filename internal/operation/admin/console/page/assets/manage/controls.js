// @ts-check
// The types of field. Each shows a value as text, for lists and read-only tokens, and edits it.
import { request } from "../api.js";
import { element } from "../dom.js";
import { action, make } from "./frame.js";
import { picker } from "./picker.js";

/**
 * @typedef {import("../dom.js").Content} Content
 * @typedef {object} Context
 * @property {() => string} tenant That of the thing, which its form may change.
 * @property {boolean} [required]
 * @property {boolean} [stored] Whether the field has a secret that cannot be read.
 * @property {boolean} [adds] Whether the control adds to a list.
 *
 * @typedef {object} Type
 * @property {(value: any, context: Context) => Content} show
 * @property {(value: any, set: (value: any) => void, context: Context) => HTMLElement} edit It sets undefined for "nothing", and only when the user acts.
 * @property {"wide" | "toggle"} [layout]
 * @property {boolean} [secret]
 * @property {boolean} [ofTenant] Its value names something of the tenant’s, and would name something else in another.
 */

/** @type {(placeholder?: string, type?: string, parse?: (typed: string) => string) => Type} */
export const text = (placeholder = "", type = "text", parse = (typed) => typed) => ({
  show: (value) => value ?? "",
  edit(value, set) {
    const input = make("input", { type, placeholder, value: value ?? "", autocomplete: "off" });
    input.oninput = () => set(parse(input.value.trim()) || undefined);
    return input;
  },
});

/**
 * Drops the punctuation of a phone number as people write it, such as +44 (0)20 7946-0000.
 * @param {string} typed
 */
export const unpunctuated = (typed) => (/^\+?([\s().-]*\d){7,}$/.test(typed) ? typed.replace(/(?<=^\+.*)\(0\)|[\s().-]/g, "") : typed);

/** @type {(unit: string, usual: string) => Type} */
export const amount = (unit, usual) => ({
  show: (value) => (value === undefined ? usual : `${value} ${unit}`),
  edit(value, set) {
    const input = make("input", { type: "number", min: "0", max: "1000000000", placeholder: usual, value: String(value ?? "") });
    input.oninput = () => set(input.value === "" ? undefined : input.valueAsNumber);
    return element("div", "row", input, element("span", "faint", unit));
  },
});

/**
 * A map, which is typed as one "name: value" to a line.
 * @type {(placeholder: string, parse?: (typed: string) => string | number) => Type}
 */
export function pairs(placeholder, parse = (typed) => typed) {
  const lines = (/** @type {object | undefined} */ value) => Object.entries(value ?? {}).map((pair) => pair.join(": "));
  return {
    show: (value) => lines(value).join(", "),
    edit(value, set) {
      const input = make("textarea", { placeholder, value: lines(value).join("\n"), rows: 3 });
      input.oninput = () => {
        const typed = input.value.split("\n").filter((line) => line.trim()).map((line) => line.split(":"));
        const names = new Set(typed.map(([name]) => name.trim()));
        input.setCustomValidity(names.size < typed.length ? "A name is on two lines. Put its values on one." : "");
        set(typed.length ? Object.fromEntries(typed.map(([name, ...rest]) => [name.trim(), parse(rest.join(":").trim())])) : undefined);
      };
      return input;
    },
  };
}

/** @type {Type} */
export const toggle = {
  layout: "toggle",
  show: (value) => (value ? "Yes" : "No"),
  edit(value, set) {
    const box = make("input", { type: "checkbox", checked: Boolean(value) });
    box.onchange = () => set(box.checked || undefined);
    return box;
  },
};

/**
 * The first option also stands for a value that spells out the default.
 * @type {(...options: [value: unknown, label: string][]) => Type}
 */
export const choice = (...options) => ({
  show: (value) => (options.find(([option]) => option === value) ?? options[0])[1],
  edit(value, set) {
    const select = make("select", {}, ...options.map(([option, label]) => make("option", { selected: option === value }, label)));
    select.onchange = () => set(options[select.selectedIndex][0]);
    return select;
  },
});

/** @type {(alphabet: string, length: number) => string} */
const random = (alphabet, length) => Array.from(crypto.getRandomValues(new Uint32Array(length)), (n) => alphabet[n % alphabet.length]).join("");
export const newPassword = () => random("abcdefghijkmnpqrstuvwxyz23456789", 20);
export const newPIN = () => random("0123456789", 6);

/** @type {(generate?: () => string) => Type} */
export const secret = (generate) => ({
  secret: true,
  show: (_, { stored }) => (stored ? "Set" : ""),
  edit(value, set, { stored }) {
    const input = make("input", { value: value ?? "", autocomplete: "off", autocapitalize: "off", spellcheck: false });
    /** @param {string | null | undefined} given Null removes the stored one. */
    function display(given) {
      input.value = given ?? "";
      input.placeholder = given === null ? "Will be removed" : stored ? "Set; type to replace" : "None";
      return given;
    }
    display(value);
    input.oninput = () => set(display(input.value || undefined));
    return element("div", "row", input, generate ? action("Generate", () => set(display(generate()))) : "", stored ? action("Remove", () => set(display(null))) : "");
  },
});

/** @type {(source: (context: Context) => import("./picker.js").Source, ofTenant?: boolean) => Type} */
export const picked = (source, ofTenant = false) => ({
  ofTenant,
  show(value, context) {
    const shown = element("bdi", "", value ?? "");
    if (value) source(context).label?.(value).then((label) => (shown.textContent = label));
    return value ? shown : "";
  },
  edit: (value, set, context) => picker(source(context), value ?? "", (chosen) => set(chosen || undefined), context.adds),
});

/** @type {(placeholder: string, parse?: (typed: string) => string) => Type} */
export const typedItem = (placeholder, parse) => picked(() => ({ placeholder, parse, search: async () => [] }));

/**
 * Picks from one of the API's lists.
 * @type {(path: string, key: string, placeholder: string, ofTenant?: boolean) => Type}
 */
export const oneOf = (path, key, placeholder, ofTenant = false) => picked(({ tenant }) => ({
  placeholder,
  parse: key === "number" ? unpunctuated : undefined,
  async search(q) {
    /** @type {import("../api.js").Page<Record<string, string>>} */
    const { items } = ofTenant && !tenant() ? { items: [] } : await request(path, { q, limit: "20", tenant: ofTenant ? tenant() : "" });
    return items.map((item) => ({ value: item[key], label: key !== "name" && item.name ? `${item[key]} (${item.name})` : item[key] }));
  },
}), ofTenant);

/** @type {(item: Type, values: any[] | undefined, context: Context, most?: number) => Content} */
export function joined(item, values = [], context, most = Infinity) {
  const shown = values.slice(0, most).flatMap((value) => [", ", item.show(value, context)]).slice(1);
  return values.length === 0 ? "" : element("span", "", ...shown, values.length > most ? ` and ${values.length - most} more` : "");
}

/**
 * Is a list to which a picker adds.
 * @type {(item: Type, ordered?: boolean) => Type}
 */
export const many = (item, ordered = false) => ({
  ofTenant: item.ofTenant,
  show: (values, context) => joined(item, values, context),
  edit(given, set, context) {
    const list = element("ol", "chosen");
    const values = () => [...list.querySelectorAll("li")].map((row) => row.dataset.value);
    const changed = () => set(list.firstChild ? values() : undefined);
    /** @param {string} value */
    function add(value) {
      const up = action("↑", () => (row.previousSibling && row.after(row.previousSibling), changed()), { ariaLabel: `Move ${value} up` });
      const remove = action("×", () => (row.remove(), adder.querySelector("input")?.focus(), changed()), { ariaLabel: `Remove ${value}` });
      const row = element("li", "", item.show(value, context), ordered ? up : "", remove);
      row.dataset.value = value;
      list.append(row);
    }
    const adder = item.edit(undefined, (value) => {
      if (!value || values().includes(value)) return;
      add(value);
      list.scrollTop = list.scrollHeight;
      changed();
    }, { ...context, adds: true });
    given?.forEach(add);
    return element("div", "", list, adder);
  },
});

/**
 * Is a list whose items are edited in place.
 * @type {(item: Type, addLabel: string, fresh: () => string) => Type}
 */
export const rows = (item, addLabel, fresh) => ({
  layout: "wide",
  show: (values, context) => joined(item, values, context),
  edit(given, set, context) {
    const list = element("div", "rows");
    /** @type {Map<HTMLElement, string>} */
    const values = new Map();
    const changed = () => set(values.size > 0 ? [...values.values()] : undefined);
    /** @param {string} value */
    function add(value) {
      const row = element("div", "row");
      row.append(
        item.edit(value, (edited) => (values.set(row, edited), changed()), context),
        action("Remove", () => (values.delete(row), row.remove(), more.focus(), changed())),
      );
      values.set(row, value);
      return list.appendChild(row);
    }
    const more = action(addLabel, () => (add(fresh()).querySelector("input")?.focus(), changed()));
    given?.forEach(add);
    return element("div", "", list, more);
  },
});
