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
 * @property {boolean} [closed] It takes only what its search finds. The API does not check the value.
 * @property {string} placeholder
 */

let made = 0;

/** @type {Set<Promise<void>>} The choices, in any picker, that wait for a search. */
const undecided = new Set();

/** Is fulfilled once every picker that was left has set its value. */
export async function settled() {
  while (undecided.size > 0) await Promise.all(undecided);
}

/**
 * A name stands for the one option that has just that name. Digits stand for themselves, or 10 would become 100.
 * @param {string} text
 */
const isName = (text) => /\p{L}/u.test(text) && !text.includes(":");

/** @type {(found: Option[], text: string) => Option[]} */
function namedBy(found, text) {
  const named = found.filter(({ value, label, name }) => isName(text) && [value, label, name].some((known) => known?.toLowerCase() === text.toLowerCase()));
  return named.some(({ value }) => value === text) ? named.filter(({ value }) => value === text) : named;
}

/** @type {(found: Option[], from: number, steps: number[]) => number} */
const moved = (found, from, steps) => steps.reduce((index, step) => Math.max(0, Math.min(index + step, found.length - 1)), from);

/**
 * Returns the place of the option that a text and the arrow keys after it lead to, or -1.
 * @type {(found: Option[], text: string, steps: number[]) => number}
 */
function meant(found, text, steps) {
  const named = namedBy(found, text);
  return moved(found, named.length === 1 ? found.indexOf(named[0]) : -1, steps);
}

/**
 * Is a text box with a list of suggestions (the ARIA combobox pattern). The same keys choose the same, however late the list comes.
 * @param {Source} source
 * @param {string} value
 * @param {(value: string) => void} set
 * @param {boolean} adds Whether it is empty again after each choice.
 */
export function picker({ search, label = async (value) => value, parse = (typed) => typed, placeholder, closed = false }, value, set, adds = false) {
  const list = make("ul", { id: `options-${++made}`, role: "listbox", hidden: true, tabIndex: -1, onmousedown: (event) => event.preventDefault() });
  const input = make("input", { role: "combobox", ariaAutoComplete: "list", ariaExpanded: "false", autocomplete: "off", spellcheck: false, placeholder });
  input.setAttribute("aria-controls", list.id);
  /** @type {Option[]} */
  let options = [];
  let [active, latest, typed] = [-1, 0, false];
  /** @type {number[] | undefined} While the list is not yet that of the text, the arrow keys that wait for it. */
  let steps;
  /** @type {Promise<void> | undefined} The last choice that waits for a search. Later ones wait for it. */
  let deciding;
  const text = () => (typed ? input.value.trim() : "");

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
    highlight(meant(found, text(), steps ?? []));
    steps = undefined;
  }
  async function suggest() {
    const turn = ++latest;
    steps = [];
    highlight(-1);
    if (typed) await new Promise((resolve) => setTimeout(resolve, typingMS));
    const found = turn === latest ? await search(text()).catch(() => []) : [];
    if (turn === latest) offer(found);
  }
  function close() {
    [typed, steps] = [false, undefined];
    latest++;
    input.setCustomValidity("");
    offer([]);
  }
  async function rest() {
    close();
    if (deciding && !adds) return;
    const shown = (input.value = value);
    const labelled = shown && (await label(shown));
    if (typed || shown !== value || (deciding && !adds)) return;
    input.value = labelled;
    if (document.activeElement === input) input.select();
  }
  /** @param {string} chosen */
  function take(chosen) {
    value = adds ? "" : chosen;
    if (!typed && !steps) rest();
    set(chosen);
  }
  /**
   * Takes a choice in its turn, and frees the box at once for what is typed next.
   * @param {() => void} decide
   * @param {Promise<unknown>} [ready]
   */
  function inTurn(decide, ready) {
    close();
    if (adds) input.value = "";
    if (!deciding && !ready) return decide();
    /** @type {Promise<void>} */
    const mine = Promise.all([deciding, ready]).then(() => {
      undecided.delete(mine);
      if (deciding === mine) deciding = undefined;
      decide();
    });
    undecided.add((deciding = mine));
  }
  const choose = (/** @type {string} */ chosen) => inTurn(() => take(chosen));
  function settle() {
    const [wanted, keys, highlighted] = [text(), steps, options[active]];
    if (highlighted) return choose(highlighted.value);
    if (!typed && !keys?.length) return rest();
    let found = keys ? [] : options;
    const searching = keys && (closed || isName(wanted) || keys.length > 0) ? search(wanted).then((all) => (found = all), () => {}) : undefined;
    const written = typed;
    inTurn(() => {
      const option = found[meant(found, wanted, keys ?? [])] ?? found.find(({ value }) => closed && value === wanted);
      if (option || !written) return option ? take(option.value) : rest();
      const [several, busy] = [namedBy(found, wanted).length > 1, typed || deciding];
      if (!wanted || (!closed && (!several || busy))) return take(parse(wanted));
      if (busy) return;
      [typed, input.value] = [true, wanted];
      input.setCustomValidity(`${several ? "Several are" : "Nobody is"} called ${wanted}. Choose one from the list.`);
      if (document.activeElement === input) offer(found);
      else options = found;
    }, searching);
  }

  input.oninput = () => {
    typed = true;
    input.setCustomValidity("");
    suggest();
  };
  input.onclick = () => {
    if (!typed) input.select();
    suggest();
  };
  input.onblur = settle;
  input.onkeydown = (event) => {
    const step = { ArrowDown: 1, ArrowUp: -1 }[event.key];
    if (step && steps) steps.push(step);
    else if (step && list.hidden) suggest();
    else if (step) highlight(moved(options, active, [step]));
    else if (event.key === "Enter") settle();
    else if (event.key === "Escape") rest();
    else return;
    event.preventDefault();
  };
  rest();
  return element("div", "picker", input, list);
}
