// @ts-check
// Draws a form's fields from their descriptions, and puts each refusal beside its field.
import { element } from "../dom.js";
import { toggle } from "./controls.js";
import { setAt, valueAt, within } from "./edits.js";
import { make, problem, sentence } from "./frame.js";

/**
 * @typedef {import("./edits.js").Thing} Thing
 * @typedef {import("../dom.js").Content} Content
 *
 * @typedef {object} Field
 * @property {string} path
 * @property {string} label
 * @property {import("./controls.js").Type} type
 * @property {string} [help]
 * @property {boolean} [required]
 * @property {(value: any) => string | undefined} [check] For a mistake whose field the API cannot name, since the body does not decode.
 * @property {boolean} [fixed] It names the thing, and cannot change once that exists.
 *
 * @typedef {object} Part
 * @property {string} [title]
 * @property {Field[]} fields
 * @property {boolean} [folded]
 * @property {{path: string, label: string, help?: string, fresh: () => Thing}} [option] An object that the thing may lack, and that holds the fields.
 * @property {(saved: Thing, writes: boolean) => Content} [extra] What follows the fields of a thing that exists.
 *
 * @typedef {object} Editing
 * @property {Thing} draft
 * @property {Thing} [saved]
 * @property {string[]} secrets
 * @property {() => string} tenant
 * @property {boolean} writes
 * @property {Map<string, (empty: boolean) => void>} [ofTenant] By path, what draws a field again for another tenant.
 */

/** @type {(editing: Editing, path: string, value: unknown) => void} */
function edit({ draft, ofTenant }, path, value) {
  const before = draft.tenant;
  setAt(draft, path, value);
  if (draft.tenant !== before) [...(ofTenant?.values() ?? [])].forEach((redraw) => redraw(Boolean(before)));
}

/** @type {(field: Field, editing: Editing, set?: (value: unknown) => void) => HTMLElement} */
function drawField(field, editing, set = (/** @type {unknown} */ value) => edit(editing, field.path, value)) {
  const { path, label, type, help, required, fixed } = field;
  const { draft, saved, secrets, tenant, writes, ofTenant } = editing;
  const context = { tenant, required, stored: secrets.includes(path) };
  const box = element("div", "field");
  box.dataset.path = path;
  if (!writes || (fixed && saved)) {
    box.append(element("span", "label", label), element("div", "", type.show(valueAt(draft, path), context) || element("span", "faint", "Not set")));
    return box;
  }
  let replaced = false;
  const control = type.edit(valueAt(draft, path), (value) => replaced || !box.isConnected || (clearProblems(box), set(value)), context);
  if (type.ofTenant) {
    ofTenant?.set(path, (empty) => {
      if (!box.isConnected) return;
      replaced = true;
      if (empty) set(undefined);
      const [focused, fresh] = [box.contains(document.activeElement), drawField(field, editing)];
      box.replaceWith(fresh);
      if (focused) fresh.querySelector("input")?.focus();
    });
  }
  const caption = make("label", { className: "label", id: `label-${path}` }, label, required ? element("span", "faint", " (required)") : "");
  const input = type.layout ? control : (control.querySelector("input, select") ?? control);
  input.id = `field-${path}`;
  input.setAttribute("aria-describedby", `help-${path}`);
  if (type.layout === "wide") Object.assign(input, { role: "group" }).setAttribute("aria-labelledby", caption.id);
  else caption.htmlFor = input.id;
  if (type.layout) box.classList.add(type.layout);
  box.append(caption, control, make("div", { className: "help", id: `help-${path}` }, help ?? ""));
  return box;
}

/** @type {(part: Part, editing: Editing) => HTMLElement} */
export function drawPart({ title, fields, folded, option, extra }, editing) {
  const { draft, saved, writes } = editing;
  const grid = element("div", "fields");
  const draw = () => grid.replaceChildren(...(option && !valueAt(draft, option.path) ? [] : [
    ...fields.map((field) => drawField(field, editing)), saved && extra ? extra(saved, writes) : "",
  ]));
  draw();
  const part = folded ? element("details", "", element("summary", "", title ?? "")) : element("fieldset", "", title ? element("legend", "", title) : "");
  if (option) {
    const kept = valueAt(draft, option.path) ?? option.fresh();
    let keptFor = draft.tenant;
    part.append(drawField({ ...option, type: toggle }, editing, (on) => {
      setAt(draft, option.path, on ? kept : undefined);
      if (on && draft.tenant !== keptFor) fields.filter(({ type }) => type.ofTenant).forEach(({ path }) => setAt(draft, path, undefined));
      keptFor = draft.tenant;
      draw();
    }));
  }
  part.append(grid);
  return part;
}

/** @param {HTMLElement} root */
export function clearProblems(root) {
  root.querySelectorAll(".problem").forEach((old) => old.remove());
  root.querySelectorAll("[aria-invalid]").forEach((input) => (input.ariaInvalid = null));
}

/**
 * Says something beside the innermost field that holds a path, and reports whether there is one.
 * @type {(form: HTMLElement, path: string, ...words: Content[]) => boolean}
 */
export function blame(form, path, ...words) {
  const box = [...form.querySelectorAll("div")].findLast(({ dataset }) => dataset.path && within(path, dataset.path));
  if (!box) return false;
  const said = problem("");
  said.append(...words);
  (box.querySelector(".help") ?? box).prepend(said);
  box.querySelector("[aria-describedby]")?.setAttribute("aria-invalid", "true");
  box.closest("details")?.setAttribute("open", "");
  return true;
}

/**
 * Words a refusal for somebody who sees the field's label, and not its name in the API.
 * @type {(path: string, message: string) => string}
 */
export function reworded(path, message) {
  const [first] = message.split(" ");
  const named = `.${path}.`.includes(`.${first}.`) && /^\S+ ("|must|is missing)/.test(message);
  const rest = message.slice(first.length + 1);
  return sentence((named ? (rest.startsWith('"') ? rest : `this ${rest}`) : message)
    .replace("provision it first", "add it first").replace("`voicemail`", "a mailbox").replace("in E.164 form with its plus", "with a plus and its country code")
    .replace(" or ha1", "").replace("auth_user", "user name").replace("moderator_pin", "moderator’s PIN")
    .replace("emergency_caller_id", "emergency caller ID").replace("caller_id", "caller ID"));
}
