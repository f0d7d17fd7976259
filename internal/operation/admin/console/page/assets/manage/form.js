// @ts-check
// The form of one provisioned thing. Each write is conditional, so it never undoes what its user has not seen.
import { Refusal, send } from "../api.js";
import { confirmed, element, link } from "../dom.js";
import { guardEdits } from "../unsaved.js";
import { differences, mergePatch, rebase, valueAt } from "./edits.js";
import { blame, clearProblems, drawPart, reworded } from "./fields.js";
import { action, explained, finish, heading, make, mayPass, problem, sentence } from "./frame.js";
import { settled } from "./picker.js";

/**
 * @typedef {import("./edits.js").Thing} Thing
 * @typedef {{thing: Thing, tag: string, secrets: string[]}} Stored
 */

/** Longer than a node takes to give up, with room for a sound on a slow line. */
const timeoutMS = 30_000;

class Form {
  /** @type {Stored | undefined} Missing while the thing is new. */
  stored;
  /** @type {Thing} What the user began with. */
  base = {};
  /** @type {Thing} */
  draft = {};
  /** @type {string[]} The edits of writes that got no answer. */
  unconfirmed = [];

  /**
   * @param {import("./things.js").Kind} kind
   * @param {import("./frame.js").Place} place
   */
  constructor(kind, place) {
    this.kind = kind;
    this.place = place;
    this.fields = kind.parts.flatMap((part) => part.fields);
    this.outcome = element("div", "outcome");
    this.saveButton = make("button", { className: "primary", onmousedown: (event) => event.preventDefault() }, "Save");
    this.node = make("form", { noValidate: true });
    this.node.onsubmit = (event) => {
      event.preventDefault();
      this.saveButton.focus(); // A picker takes what was typed in it. Had it done so at the press, the button might have moved.
      const refusedFile = this.node.querySelector(".field:has(input[type=file] ~ .problem)")?.getAttribute("data-path");
      if (refusedFile) this.run(async () => void this.say(refusedFile, "The file that you chose was refused, so this stays as it was. Choose another, or save again."));
      else this.run(() => settled().then(() => this.save()));
    };
  }

  get name() {
    return this.kind.name(this.draft);
  }

  /**
   * @param {string} method
   * @param {Thing} [body]
   */
  write(method, body) {
    const { kind, draft, stored } = this;
    const headers = { [stored ? "If-Match" : "If-None-Match"]: stored?.tag ?? "*" };
    return send(kind.at(draft), { method, query: { ...kind.query?.(draft), conditional: "true" }, headers, body, timeoutMS });
  }

  /**
   * @param {Thing} named
   * @returns {Promise<Stored>}
   */
  async read(named) {
    const response = await send(this.kind.at(named), { query: this.kind.query?.(named) });
    const tag = response.headers.get("ETag");
    if (!tag?.startsWith('"')) throw new Refusal(501, "the answer has no strong ETag, so a change could undo somebody else’s; upgrade the node, or let the proxy pass that header");
    return { thing: await response.json(), tag, secrets: response.headers.get("Stayline-Secrets")?.split(",") ?? [] };
  }

  /**
   * @param {Stored | undefined} stored
   * @param {Thing} base
   */
  draw(stored, base, draft = structuredClone(base)) {
    Object.assign(this, { stored, base, draft });
    const { kind, place } = this;
    const writes = !place.grant.read_only;
    const editing = { draft, saved: stored?.thing, secrets: stored?.secrets ?? [], tenant: () => place.tenant || (draft[kind.tenantField ?? "tenant"] ?? ""), writes, ofTenant: new Map() };
    const remove = stored && kind.fresh ? action("Delete", () => this.run(() => this.remove()), { className: "danger" }) : "";
    const buttons = writes ? [this.saveButton, kind.only ? "" : link("Cancel", ...place.address), remove] : [kind.only ? "" : link("Back", ...place.address)];
    this.node.replaceChildren(...kind.parts.map((part) => drawPart(part, editing)), element("div", "buttons", this.outcome, element("div", "row", ...buttons)));
    guardEdits(() => this.node.isConnected && differences(base, draft).length > 0);
  }

  /** @param {() => Promise<void>} work */
  async run(work) {
    if (this.node.ariaBusy) return;
    clearProblems(this.node);
    this.node.ariaBusy = "true";
    const parts = this.node.querySelectorAll("fieldset, details");
    parts.forEach((part) => part.toggleAttribute("inert", true)); // An edit made now would be lost.
    await work().catch((error) => this.refused(error));
    parts.forEach((part) => part.toggleAttribute("inert", false));
    this.node.ariaBusy = null;
    const first = this.node.querySelector(".field:has(.problem)");
    if (!first) return;
    this.outcome.append(element("p", "problem see-above", "Nothing was saved. See the marked fields."));
    /** @type {HTMLElement | null} */ (first.querySelector("input:not([hidden]), select") ?? first.querySelector("button"))?.focus({ preventScroll: true });
    first.scrollIntoView({ block: "center" });
  }

  /** @type {(path: string, text: string) => unknown} */
  say = (path, text) => blame(this.node, path, text) || this.outcome.append(problem(text));

  /** @param {unknown} error */
  refused(error) {
    if (!(error instanceof Refusal) || mayPass(error)) {
      this.unconfirmed.push(...differences(this.stored ? this.base : {}, this.draft));
      this.say("", `${explained(error)} The change may not have been made. It is safe to try again.`);
    } else if (error.causes[0]?.location === "query.conditional") {
      this.say("", "Nothing was saved, because the node that answered has not been upgraded yet.");
    } else if (error.status === 412 && !this.stored) {
      this.say(this.kind.keys[0], sentence(error.message) + (this.unconfirmed.length > 0 ? " Your earlier try may have added it." : ""));
    } else {
      for (const { location = "", message } of error.causes.length > 0 ? error.causes : [{ message: error.message }]) {
        const path = location.replace(/^body\./, "");
        this.say(path, reworded(path, message));
      }
    }
  }

  /** Marks what is missing, and what the browser cannot read, such as half a date. */
  complete() {
    for (const { path, required, check } of this.fields) {
      const box = this.node.querySelector(`[data-path="${path}"]`);
      const invalid = [...(box?.querySelectorAll("input") ?? [])].find((input) => !input.validity.valid && !input.validity.typeMismatch);
      const value = valueAt(this.draft, path);
      const wrong = invalid?.validationMessage ?? (value === undefined ? required && "This is needed." : check?.(value));
      if (box?.querySelector("[aria-busy]")) this.say(path, "The sound is still being read. Save again in a moment.");
      else if (box && wrong) this.say(path, wrong);
    }
    return !this.node.querySelector(".problem");
  }

  /** @returns {Promise<void>} */
  async save() {
    const { stored, base, draft } = this;
    const loss = stored && this.kind.loses?.(base, draft);
    if (!this.complete() || (loss && !(await confirmed("Save", loss)))) return;
    try {
      const response = await (stored ? this.write("PATCH", mergePatch(base, draft)) : this.write("PUT", draft));
      const advice = await this.kind.advice?.(draft, !stored);
      this.done(`${sentence(`${this.name} was ${stored ? "saved" : "added"}`)} ${advice || ""}`, (await response.json()).warnings);
    } catch (error) {
      if (!stored || !(error instanceof Refusal) || error.status !== 412) throw error;
      if (!(await this.catchUp())) return;
      if (differences(this.base, this.draft).length === 0) return this.done(sentence(`${this.name} was saved`));
      // It may even have been deleted and added for somebody else, which only its user can tell.
      this.say("", "Nothing was saved, because somebody else has changed this since you opened it. The form now shows their changes with yours. Save again if both are right.");
    }
  }

  /** Takes in what somebody else has saved, and reports whether the user's edits leave all of that standing. */
  async catchUp() {
    const stored = await this.read(this.base);
    const who = `While you were editing, ${this.unconfirmed.length > 0 ? "your earlier try or " : ""}somebody else`;
    const ofTenant = this.fields.filter(({ type }) => type.ofTenant).map(({ path }) => path);
    const { merged, conflicts, dropped } = rebase(this.base, this.draft, stored.thing, this.unconfirmed.splice(0), ofTenant);
    const secrets = this.fields.filter(({ type, path }) => type.secret && valueAt(merged, path) !== undefined);
    this.draw(stored, stored.thing, merged);
    const again = " Save again to replace that with yours, or cancel to keep it.";
    for (const path of conflicts) {
      const theirs = this.fields.find((field) => field.path === path)?.type.show(valueAt(stored.thing, path), { tenant: () => stored.thing[this.kind.tenantField ?? "tenant"] });
      const words = [`${who} changed this`, ...(theirs === undefined ? [] : [" to: ", element("strong", "", theirs || "nothing")]), ".", again];
      if (!blame(this.node, path, ...words)) this.say("", `${who} changed ${path}.${again}`);
    }
    for (const { path } of secrets) this.say(path, `${who} saved ${this.name}, and may have changed this too.${again}`);
    for (const path of dropped) this.say(path, `${who} saved ${this.name}. One of you moved it to ${merged.tenant}, so the other’s choice here was dropped. Check it, and save again.`);
    return conflicts.length + secrets.length + dropped.length === 0;
  }

  async remove() {
    if (!this.stored || !(await confirmed(`Delete ${this.name}`, this.kind.loses?.(this.base) || "This cannot be undone."))) return;
    try {
      await this.write("DELETE");
    } catch (error) {
      if (!(error instanceof Refusal) || ![404, 412].includes(error.status)) throw error;
      if (error.status === 412) {
        await this.catchUp();
        return void this.say("", "Somebody else has changed this since you opened it, so it was not deleted. The form now shows their changes.");
      }
    }
    this.done(sentence(`${this.name} was deleted`));
  }

  /**
   * @param {string} text
   * @param {string[]} [warnings]
   */
  done(text, warnings) {
    if (!this.node.isConnected) return;
    guardEdits();
    finish(this.place.address, text, warnings?.map((warning) => reworded("", warning)));
  }
}

/**
 * @param {HTMLElement} root
 * @param {import("./things.js").Kind} kind
 * @param {import("./frame.js").Place} place
 * @param {Thing} [named] The fields that name the thing, unless it is new.
 */
export async function openForm(root, kind, place, named) {
  const form = new Form(kind, place);
  const stored = named && (await form.read(named));
  form.draw(stored, stored?.thing ?? { ...(place.tenant && { tenant: place.tenant }), ...(await kind.fresh?.(place.tenant)) });
  root.replaceChildren(...heading(sentence(stored ? form.name : `new ${kind.one}`).slice(0, -1), kind.about), form.node);
  if (!stored) form.node.querySelector("input")?.focus();
}
