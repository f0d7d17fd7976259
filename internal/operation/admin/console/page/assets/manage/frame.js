// @ts-check
// What the Office and Setup tabs share: a list of screens at the side, and the chosen one beside it.
import { Refusal } from "../api.js";
import { element, link } from "../dom.js";

/**
 * @typedef {object} Place
 * @property {import("../api.js").Grant} grant
 * @property {string} tenant Empty in Setup.
 * @property {string[]} address That of the screen, to which its arguments are added.
 *
 * @typedef {() => Promise<void> | void} Tick Is called every second.
 * @typedef {{path: string, title: string, open: (root: HTMLElement, place: Place, args: string[]) => Promise<Tick | void> | Tick | void}} Screen
 */

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {Partial<HTMLElementTagNameMap[Tag]>} properties
 * @param {...import("../dom.js").Content} children
 */
export function make(tag, properties, ...children) {
  const made = Object.assign(document.createElement(tag), properties);
  made.append(...children);
  return /** @type {HTMLElementTagNameMap[Tag]} */ (made);
}

/** @type {(label: string, onclick: () => unknown, properties?: Partial<HTMLButtonElement>) => HTMLButtonElement} */
export const action = (label, onclick, properties) => make("button", { type: "button", onclick, ...properties }, label);

/** @param {string} text */
export const sentence = (text) => text.replace(/^./, (first) => first.toUpperCase()).replace(/[^.?]$/, "$&.");

/** @param {unknown} error */
export const explained = (error) => (error instanceof Refusal ? sentence(error.message) : "The server does not answer.");

/** @param {unknown} error */
export const mayPass = (error) => !(error instanceof Refusal) || error.status >= 500 || error.status === 429;

/** @param {...string} parts */
export function apiPath(...parts) {
  // A browser would take these for steps in the path, and ask for something else.
  if (parts.some((part) => part === "." || part === "..")) throw new Refusal(422, "a name or an extension cannot be just dots");
  return parts.map(encodeURIComponent).join("/");
}

/** @param {...string} address */
export const go = (...address) => location.assign(link("", ...address).href);

/** @param {string} text */
export const problem = (text) => make("p", { className: "problem", role: "alert" }, text);

/**
 * Does some work for a control, one at a time, and shows a failure beside it.
 * @param {HTMLElement} control
 * @param {() => Promise<unknown>} work
 */
export async function attempt(control, work) {
  if (control.ariaBusy) return;
  control.parentElement?.querySelector(":scope > .problem")?.remove();
  control.ariaBusy = "true";
  await work().catch((error) => control.parentElement?.append(problem(explained(error))));
  control.ariaBusy = null;
}

/** @type {(label: string, work: () => Promise<unknown>, properties?: Partial<HTMLButtonElement>) => HTMLButtonElement} */
export function task(label, work, properties) {
  const button = action(label, () => attempt(button, work), properties);
  return button;
}

/** @type {(title: string, about: string, ...controls: Node[]) => Node[]} */
export const heading = (title, about, ...controls) => [element("div", "heading", make("h2", { tabIndex: -1 }, title), ...controls), element("p", "faint", about)];

/** @type {Node[]} */
let news = [];

/**
 * Goes to a screen, and says there what was done.
 * @param {string[]} address
 * @param {string} text
 * @param {string[]} warnings
 */
export function finish(address, text, warnings = []) {
  news = [element("p", "note good", text), ...warnings.map((warning) => element("p", "note warn", sentence(warning)))];
  if (link("", ...address).href === location.href) dispatchEvent(new HashChangeEvent("hashchange"));
  else go(...address);
}

/**
 * @param {HTMLElement} root
 * @param {Screen[]} screens
 * @param {Place} place With the address of the tab.
 * @param {string[]} args
 * @returns {Promise<Tick>}
 */
export async function frame(root, screens, place, [path, ...args]) {
  const chosen = screens.find((screen) => screen.path === path) ?? screens[0];
  const links = screens.map((screen) => Object.assign(link(screen.title, ...place.address, screen.path), { ariaCurrent: screen === chosen ? "page" : null }));
  const body = element("div", "");
  root.append(element("div", "manage framed", make("nav", { ariaLabel: "Screens" }, ...links), element("section", "", make("div", { role: "status" }, ...news.splice(0)), body)));
  scrollTo(0, 0);
  /** @type {Tick | void} */
  let tick;
  async function open() {
    try {
      tick = await chosen.open(body, { ...place, address: [...place.address, chosen.path] }, args);
      if (document.activeElement === document.body) body.querySelector("h2")?.focus({ preventScroll: true });
    } catch (error) {
      body.replaceChildren(problem(explained(error)));
      tick = mayPass(error) ? open : undefined;
    }
  }
  await open();
  return () => tick?.();
}
