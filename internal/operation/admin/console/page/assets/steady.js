// @ts-check

/** A pointer that has lain still for so long is not about to click. */
const patienceMS = 30_000;
const mostRows = 200;

/**
 * Keeps a table's rows in their places while the pointer is on it. Those that have left the list stay, and new ones go last.
 * @param {HTMLElement} table
 */
export function steadyRows(table) {
  let pointedAt = -Infinity;
  const shown = new Map();
  table.onpointermove = table.onpointerdown = () => (pointedAt = performance.now());
  table.onpointerleave = (event) => {
    if (event.pointerType === "mouse") pointedAt = -Infinity; // A finger leaves between any two taps.
  };
  return {
    forget: () => shown.clear(),
    /** @param {{id: string}[]} items */
    arrange(items) {
      if (performance.now() - pointedAt > patienceMS) shown.clear();
      for (const item of items) if (shown.has(item.id) || shown.size < mostRows) shown.set(item.id, item);
      return [...shown.values()];
    },
  };
}
