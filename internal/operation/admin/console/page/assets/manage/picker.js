// @ts-check
import { element } from "../dom.js";
import { make } from "./frame.js";
import { typingMS } from "./list.js";

/**
 * @typedef {{value: string, label: string, name?: string}} Option
 * @typedef {object} Source
 * @property {(typed: string) => Promise<Option[]>} search
 * @property {(value: string) => Promise<string>} [label]
 * @property {(typed: string) => string} [parse] Makes a value of what is typed and not chosen.
 * @property {string} placeholder
 */

let made = 0;

/** Is fulfilled once the last picker that was left has set its value. */
export let settled = Promise.resolve();

/**
 * Is a text box with a list of suggestions (the ARIA combobox pattern).
 * @param {Source} source
 * @param {string} value
 * @param {(value: string) => void} set
 * @param {boolean} adds Whether it is empty again after each choice.
 */
export function picker({ search, label = async (value) => value, parse = (typed) => typed, placeholder }, value, set, adds = false) {
  const list = make("ul", { id: `options-${++made}`, role: "listbox", hidden: true, tabIndex: -1, onmousedown: (event) => event.preventDefault() });
  const input = make("input", { role: "combobox", ariaAutoComplete: "list", ariaExpanded: "false", autocomplete: "off", spellcheck: false, placeholder });
  input.setAttribute("aria-controls", list.id);
  /** @type {Option[]} */
  let options = [];
  let [active, latest, typed, searching] = [-1, 0, false, Promise.resolve()];

  // A name stands for the one option that has just that name. Digits stand for themselves, or 10 would become 100.
  const isName = () => typed && /\p{L}/u.test(input.value) && !input.value.includes(":");

  /** @param {number} index */
  function highlight(index) {
    active = index;
    [...list.children].forEach((item, i) => (item.ariaSelected = String(i === index)));
    input.setAttribute("aria-activedescendant", list.children[index]?.id ?? "");
    list.children[index]?.scrollIntoView({ block: "nearest" });
  }
  /** @param {Option[]} found */
  function offer(found) {
    options = found;
    list.replaceChildren(...found.map((option, i) => make("li", { id: `${list.id}-${i}`, role: "option", onclick: () => choose(option.value) }, option.label)));
    list.hidden = found.length === 0;
    input.ariaExpanded = String(!list.hidden);
    const wanted = input.value.trim();
    const named = found.filter(({ value, label, name }) => [value, label, name].some((text) => text?.toLowerCase() === wanted.toLowerCase()));
    const meant = named.find((option) => option.value === wanted || named.length === 1);
    highlight(isName() && meant ? found.indexOf(meant) : -1);
  }
  async function suggest() {
    const turn = ++latest;
    highlight(-1);
    if (typed) await new Promise((resolve) => setTimeout(resolve, typingMS));
    const found = turn === latest ? await search(typed ? input.value.trim() : "").catch(() => []) : [];
    if (turn === latest) offer(found);
  }
  async function rest() {
    [typed, input.value] = [false, value];
    latest++;
    offer([]);
    const [shown, text] = [value, value && (await label(value))];
    if (typed || shown !== value) return;
    input.value = text;
    if (document.activeElement === input) input.select();
  }
  /** @param {string} chosen */
  function choose(chosen) {
    value = adds ? "" : chosen;
    rest();
    set(chosen);
  }
  const take = () => (options[active] || typed ? choose(options[active]?.value ?? parse(input.value.trim())) : rest());
  const settle = () => (isName() ? (settled = searching.then(take)) : take());

  input.oninput = () => {
    typed = true;
    searching = suggest();
  };
  input.onclick = () => {
    if (!typed) input.select();
    searching = suggest();
  };
  input.onblur = settle;
  input.onkeydown = (event) => {
    const step = { ArrowDown: 1, ArrowUp: -1 }[event.key];
    if (step && list.hidden) searching = suggest();
    else if (step) highlight(Math.max(0, Math.min(active + step, options.length - 1)));
    else if (event.key === "Enter") settle();
    else if (event.key === "Escape") rest();
    else return;
    event.preventDefault();
  };
  rest();
  return element("div", "picker", input, list);
}
