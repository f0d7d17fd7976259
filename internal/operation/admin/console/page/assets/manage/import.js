// @ts-check
// Imports a sheet of phones or numbers, after showing what that would change.
import { Refusal, send } from "../api.js";
import { count, element } from "../dom.js";
import { choice, oneOf, toggle } from "./controls.js";
import { drawPart } from "./fields.js";
import { attempt, explained, finish, heading, make, mayPass, problem, sentence, task } from "./frame.js";
import { tableOf } from "./list.js";
import { settled } from "./picker.js";

/**
 * @typedef {import("./edits.js").Thing} Thing
 * @typedef {{added: number, updated: number, items: Thing[], rows: number, format?: string, ignored?: string[], notes?: string[], warnings?: string[], preview?: string}} Imported
 */

const timeoutMS = 600_000;
const largestMB = 64;

/** @type {import("./controls.js").Type} */
const sheet = {
  show: (file) => file?.name ?? "",
  edit(_, set) {
    const input = make("input", { type: "file", accept: ".csv,.tsv,.txt,text/csv" });
    input.onchange = () => set(input.files?.[0]);
    input.onclick = () => (input.value = "", set(undefined)); // Or choosing the same file again, once it is mended, would do nothing.
    return input;
  },
};

/** @type {import("./fields.js").Part[]} */
const parts = [
  {
    fields: [
      { path: "kind", label: "The sheet lists", type: choice(["phones", "Phones"], ["numbers", "Numbers"]),
        help: "Phones have the columns tenant, domain, extension, password and name, or come from FreePBX, FusionPBX or 3CX as exported. Numbers have tenant, number and destination." },
      { path: "file", label: "CSV file", type: sheet, required: true },
      { path: "tenant", label: "Into the tenant", type: oneOf("tenants", "name", "As the sheet says"), help: "For a sheet with no tenant column. Add the tenant under Tenants first." },
      { path: "move_numbers", label: "Let numbers move from one tenant to another", type: toggle },
    ],
  },
];

/** @type {(given: Thing, dryRun: boolean, previewed?: string) => Promise<Imported>} */
async function post({ kind, file, tenant = "", move_numbers = false }, dryRun, previewed) {
  const query = { tenant, move_numbers: String(move_numbers), dry_run: String(dryRun), name: file.name, ...(previewed && { preview: previewed }) };
  return (await send(`imports/${kind}`, { method: "POST", query, body: file, timeoutMS })).json();
}

/** @param {string} message One that was written for the command line. */
const withoutFlags = (message) => message.replace(/give --tenant.*/, "choose one under “Into the tenant”").replace("use --move-numbers", "tick “Let numbers move”");

/** @type {(imported: Imported, confirm: HTMLElement) => import("../dom.js").Content[]} */
function preview({ added, updated, items, rows, format, ignored = [], notes = [], warnings = [] }, confirm) {
  const { table, fill } = tableOf([
    ["Change", ({ action }) => (action === "add" ? element("span", "pill good", "Add") : element("span", "pill warn", "Update"))],
    ["What", ({ kind, name }) => `${kind} ${name}`],
    ["Tenant", ({ tenant, owner }) => owner ?? tenant ?? ""],
    ["Fields", ({ fields = [] }) => [...new Set(fields.map((/** @type {string} */ field) => (field.startsWith("ha1") ? "password" : field)))].join(", ")],
  ]);
  fill(items);
  const remarks = [...(ignored.length > 0 ? [`these columns are left out: ${ignored.join(", ")}`] : []), ...notes, ...warnings];
  const more = added + updated - items.length;
  return [
    element("div", "heading", element("h2", "", "Preview"), items.length > 0 ? confirm : ""),
    element("p", "", `Rows read${format ? ` from ${format}` : ""}: ${count(rows)}. To add: ${count(added)}. To update: ${count(updated)}. Nothing has been changed yet.`),
    remarks.length > 0 ? element("ul", "note warn", ...remarks.map((remark) => element("li", "", sentence(remark)))) : "",
    table,
    more > 0 ? element("p", "faint", `And ${count(more)} more.`) : "",
  ];
}

/** @type {import("./frame.js").Screen} */
export const importing = {
  path: "import",
  title: "Import",
  open(root, { address }) {
    const outcome = make("div", { className: "preview", ariaLive: "polite" });
    // A preview goes as soon as what it was made from changes.
    const draft = new Proxy(/** @type {Thing} */ ({ kind: "phones" }), { set: (...change) => (outcome.replaceChildren(), Reflect.set(...change)) });
    /** @param {unknown} error */
    const refused = (error) => outcome.replaceChildren(problem(explained(error)), ...(error instanceof Refusal ? error.causes : []).map(({ message }) => problem(withoutFlags(message))));
    async function check() {
      if (!draft.file) throw new Refusal(422, "choose a file first");
      if (draft.file.size > largestMB * 2 ** 20) throw new Refusal(413, `the file may have ${largestMB} MB at most; split it, or use “stayline import”`);
      const waiting = element("p", "faint", "Checking the sheet…");
      outcome.replaceChildren(waiting);
      const content = await draft.file.arrayBuffer().catch(() => Promise.reject(new Refusal(422, "the file has changed; choose it again")));
      const given = { ...draft, file: new File([content], draft.file.name, { type: "text/csv" }) };
      const done = (/** @type {Imported} */ { added, updated, warnings }) => finish(address, `The sheet was imported: ${count(added)} added, ${count(updated)} updated.`, warnings);
      /** @type {(seen: Imported) => import("../dom.js").Content[]} */
      const offer = (seen) => preview(seen, task("Import", () => confirm(seen).catch(refused), { className: "primary" }));
      /** @param {Imported} seen */
      async function confirm(seen) {
        try {
          return done(await post(given, false, seen.preview));
        } catch (error) {
          if (mayPass(error)) return outcome.replaceChildren(problem(`${explained(error)} The sheet may have been imported. A new preview shows what is left to do.`));
          if (!(error instanceof Refusal && error.status === 412)) throw error;
        }
        const now = await post(given, true);
        outcome.replaceChildren(problem("Nothing was imported, because somebody has made a change since the preview. This is the new preview."), ...offer(now));
      }
      waiting.replaceWith(...offer(await post(given, true)));
    }
    const button = make("button", {}, "Preview");
    const form = make("form", {}, ...parts.map((part) => drawPart(part, { draft, secrets: [], tenant: () => "", writes: true })), button);
    form.onsubmit = (event) => {
      event.preventDefault();
      attempt(button, () => settled().then(check).catch(refused));
    };
    root.replaceChildren(...heading("Import", "An import adds and updates, and never deletes. It is applied whole or not at all."), form, outcome);
  },
};
