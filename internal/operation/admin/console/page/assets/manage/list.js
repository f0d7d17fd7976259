// @ts-check
import { request } from "../api.js";
import { element } from "../dom.js";
import { action, explained, make, mayPass, problem } from "./frame.js";

/**
 * @typedef {import("./edits.js").Thing} Thing
 * @typedef {[heading: string, cell: (item: Thing) => import("../dom.js").Content]} Column
 * @typedef {HTMLInputElement | HTMLSelectElement} Filter
 */

const pageSize = 50;
export const typingMS = 120;

/** @param {string} label */
export const searchBox = (label) => make("input", { type: "search", placeholder: label, ariaLabel: label });

/**
 * Returns a table, and what fills it. A row whose item is unchanged stays, with its focus and any sound that it plays.
 * @param {Column[]} columns
 */
export function tableOf(columns) {
  const body = make("tbody", {});
  const table = make("table", { hidden: true }, element("thead", "", element("tr", "", ...columns.map(([title]) => element("th", "", title)))), body);
  /** @param {Thing} item */
  function rowOf(item) {
    const row = make("tr", {}, ...columns.map(([, cell]) => element("td", "", cell(item))));
    columns.forEach(([title], i) => (row.cells[i].dataset.label = title));
    row.dataset.item = JSON.stringify(item);
    return row;
  }
  /** @param {Thing[]} items */
  function fill(items) {
    const keys = items.map((item) => JSON.stringify(item));
    for (const row of [...body.rows]) if (!keys.includes(row.dataset.item ?? "")) row.remove();
    items.forEach((item, i) => body.rows[i]?.dataset.item === keys[i] || body.insertBefore(rowOf(item), body.rows[i] ?? null));
    while (body.rows.length > items.length) body.deleteRow(-1);
    table.hidden = items.length === 0;
  }
  return { table, fill };
}

/**
 * Shows one of the API's lists, a page at a time. Its tick is to be called every second, and keeps the page fresh.
 * @param {{path: string, query: () => Record<string, string>, filters?: Filter[], columns: Column[], empty: () => string, everyS?: number}} list
 */
export function pagedList({ path, query, filters = [], columns, empty, everyS = 3 }) {
  const { table, fill } = tableOf(columns);
  const state = element("div", "", element("p", "empty", "Loading…"));
  let [cursors, next, latest, typing] = [[""], "", 0, 0];
  let dueInS = Infinity; // No refresh overtakes what the user has asked for, or repeats what was refused.
  const back = action("Previous", () => load(cursors.slice(0, -1)));
  const on = action("Next", () => load([...cursors, next]));
  const position = element("span", "faint");
  const pager = make("div", { className: "row pager", hidden: true }, back, position, on);

  /** @returns {Promise<void>} */
  async function load(wanted = cursors, refreshing = false) {
    const turn = ++latest;
    dueInS = Infinity;
    try {
      /** @type {import("../api.js").Page<Thing>} */
      let page = { items: [], next: wanted.at(-1) };
      // A filtered page can be empty before the last.
      do page = await request(path, { ...query(), limit: String(pageSize), cursor: page.next ?? "" });
      while (page.items.length === 0 && page.next && turn === latest);
      if (turn !== latest) return;
      if (page.items.length === 0 && wanted.length > 1) return load(wanted.slice(0, -1));
      [cursors, next, dueInS] = [wanted, page.next ?? "", everyS];
      fill(page.items);
      state.replaceChildren(page.items.length > 0 ? "" : element("p", "empty", empty()));
      [back.disabled, on.disabled, position.textContent] = [cursors.length === 1, !next, `Page ${cursors.length}`];
      pager.hidden = back.disabled && on.disabled;
    } catch (error) {
      if (turn !== latest) return;
      [cursors, dueInS] = [wanted, mayPass(error) ? 1 : Infinity];
      if (!refreshing) fill([]); // Otherwise a row may be playing.
      pager.hidden = true;
      state.replaceChildren(problem(explained(error) + (table.hidden ? "" : " The list may be out of date.")));
    }
  }
  for (const filter of filters) {
    filter.oninput = () => {
      clearTimeout(typing);
      [latest, dueInS] = [latest + 1, Infinity];
      typing = setTimeout(() => load([""]), typingMS);
    };
  }
  load();
  return { node: element("div", "", state, table, pager), reload: () => load(), tick: () => void (--dueInS <= 0 && load(cursors, true)) };
}
