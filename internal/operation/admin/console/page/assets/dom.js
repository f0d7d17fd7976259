// @ts-check
// Everything on the page is built here from elements and text, never from markup.

/** @typedef {Node | string} Content */

/** @param {string} selector */
export const find = (selector) => /** @type {HTMLElement} */ (document.querySelector(selector));

/**
 * @param {string} tag
 * @param {string} className
 * @param {...Content} children
 */
export function element(tag, className, ...children) {
  const made = document.createElement(tag);
  made.className = className;
  made.append(...children);
  return made;
}

/**
 * @param {string} label
 * @param {() => void} action
 */
export function button(label, action, className = "") {
  const made = element("button", className, label);
  made.addEventListener("click", action);
  return made;
}

/**
 * Leads to a view.
 * @param {string} label
 * @param {...string} place The view's path, and its arguments.
 */
export const link = (label, ...place) => Object.assign(element("a", "", label), { href: `#/${place.map(encodeURIComponent).join("/")}` });

/** @param {string} selector */
export const copyOfTemplate = (selector) => /** @type {HTMLTemplateElement} */ (find(selector)).content.cloneNode(true);

/**
 * @param {string} className
 * @param {number} share From 0 to 1.
 */
export function bar(className, share) {
  const made = element("div", className);
  made.style.width = `${100 * share}%`;
  return made;
}

/**
 * Replaces only what differs, so that a refresh keeps the focus, a selection and a click in progress.
 * @param {Node} parent
 * @param {Node[]} children
 */
export function update(parent, children) {
  children.forEach((child, i) => {
    const old = parent.childNodes[i];
    if (!old) {
      parent.appendChild(child);
    } else if (old instanceof HTMLTableRowElement && child instanceof HTMLTableRowElement && old.dataset.key === child.dataset.key) {
      update(old, [...child.childNodes]);
    } else if (!old.isEqualNode(child)) {
      old.replaceWith(child);
    }
  });
  [...parent.childNodes].slice(children.length).forEach((extra) => extra.remove());
}

/**
 * @param {HTMLElement} table
 * @param {string[]} headings
 * @param {Content[][]} rows The text of its first cell identifies a row.
 * @param {string} whenEmpty
 */
export function fillTable(table, headings, rows, whenEmpty) {
  const body = rows.map((cells) => {
    const row = element("tr", "", ...cells.map((cell) => element("td", "", cell)));
    row.dataset.key = row.firstChild?.textContent ?? "";
    return row;
  });
  if (rows.length === 0) {
    const cell = element("td", "", whenEmpty);
    cell.setAttribute("colspan", String(headings.length));
    body.push(element("tr", "", cell));
  }
  update(table, [element("tr", "", ...headings.map((heading) => element("th", "", heading))), ...body]);
}

/** @type {Record<string, string>} */
const tones = { serving: "good", up: "good", registered: "good", answered: "good", down: "bad", stranded: "bad" };

/** @param {string} state */
export const pill = (state) => element("span", `pill ${tones[state] ?? "warn"}`, state);

/** @param {number} number */
export const count = (number) => number.toLocaleString("en");

/**
 * @param {number} number
 * @param {string} one
 */
export const plural = (number, one, many = `${one}s`) => `${count(number)} ${number === 1 ? one : many}`;

/** @param {string | number} time */
export const dateTime = (time) => new Date(time).toLocaleString(undefined, { dateStyle: "medium", timeStyle: "medium" });

/**
 * @param {string | number} time
 * @param {3} [fractionalSecondDigits]
 */
export const timeOfDay = (time, fractionalSecondDigits) =>
  new Date(time).toLocaleTimeString(undefined, { hour: "numeric", minute: "2-digit", second: "2-digit", fractionalSecondDigits });

/** @param {number} ms */
export function minutes(ms) {
  const seconds = Math.max(0, Math.round(ms / 1000));
  return `${Math.floor(seconds / 60)}:${String(seconds % 60).padStart(2, "0")}`;
}

/**
 * @param {string} action
 * @param {string} consequence
 * @returns {Promise<boolean>}
 */
export function confirmed(action, consequence) {
  const dialog = /** @type {HTMLDialogElement} */ (find("#confirm"));
  find("#confirm h2").textContent = `${action}?`;
  find("#confirm p").textContent = consequence;
  find("#confirm .primary").textContent = action;
  dialog.returnValue = "no";
  dialog.showModal();
  return new Promise((resolve) => dialog.addEventListener("close", () => resolve(dialog.returnValue === "yes"), { once: true }));
}
