// @ts-check
// Opening hours, which the API writes as "mon-fri 09:00-17:30", and holidays, as "2027-04-02" or "12-24..01-02".
import { element } from "../dom.js";
import { picked, rows } from "./controls.js";
import { destination } from "./destinations.js";
import { make } from "./frame.js";

/** @typedef {import("./controls.js").Type} Type */

const week = ["mon", "tue", "wed", "thu", "fri", "sat", "sun"];

/** @param {string} text */
const capitals = (text) => text.replace(/\b[a-z]/g, (first) => first.toUpperCase());

/** @param {string} span Such as "sat" or "fri-mon". */
function daysOf(span) {
  const [first, last = first] = span.trim().split("-").map((day) => week.indexOf(day));
  return Array.from({ length: ((last - first + 7) % 7) + 1 }, (_, i) => week[(first + i) % 7]);
}

/** @param {boolean[]} open By day of the week. */
const spansOf = (open) => [...open.map(Number).join("").matchAll(/1+/g)]
  .map(({ index, 0: run }) => (run.length === 1 ? week[index] : `${week[index]}-${week[index + run.length - 1]}`)).join();

/** @type {Type} */
const period = {
  show: capitals,
  edit(value, set) {
    const [, spans = "", ...times] = value.toLowerCase().match(/^(.*?) +(\d+:\d+) ?- ?(\d+:\d+)$/) ?? [];
    const open = spans.split(",").flatMap(daysOf);
    const days = week.map((day) => make("input", { type: "checkbox", checked: open.includes(day) }));
    const [from, to] = ["Opens at", "Closes at"].map((ariaLabel, i) =>
      make("input", { type: "time", required: true, ariaLabel, value: (times[i] ?? "").padStart(5, "0").replace("24:00", "00:00") }));
    function oninput() {
      days[0].setCustomValidity(days.some((day) => day.checked) ? "" : "Choose at least one day.");
      set(`${spansOf(days.map((day) => day.checked))} ${from.value}-${to.value.replace("00:00", "24:00")}`);
    }
    const boxes = days.map((box, i) => element("label", "day", box, capitals(week[i])));
    return make("div", { className: "row wraps", oninput }, element("div", "row", ...boxes), element("div", "row", from, "to", to));
  },
};

/** @param {string[]} days The first and last of some that come every year, such as 12-24 and 01-02. */
function withYears(days) {
  const later = [0, Number(days[1] < days[0])];
  const year = days.includes("02-29") ? 2000 - later[days.indexOf("02-29")] : new Date().getFullYear();
  return days.map((day, i) => `${year + later[i]}-${day}`);
}

/** @type {Type} */
const holiday = {
  show: (value) => value.replace("..", " to "),
  edit(value, set) {
    const dates = value.split("..");
    const yearly = make("input", { type: "checkbox", checked: dates[0].length === 5 });
    const [first, last] = ["First day", "Last day, if there are several"].map((ariaLabel, i) =>
      make("input", { type: "date", required: i === 0, ariaLabel, value: (yearly.checked ? withYears(dates) : dates)[i] ?? "" }));
    function oninput() {
      last.setCustomValidity(last.value && last.value < first.value ? "The last day is before the first." : "");
      set([first.value, last.value].filter(Boolean).map((date) => (yearly.checked ? date.slice(-5) : date)).join(".."));
    }
    return make("div", { className: "row wraps", oninput }, first, "to", last, element("label", "row", yearly, "Every year"));
  },
};

/** @param {string} timeZone */
function isZone(timeZone) {
  try {
    return Boolean(new Intl.DateTimeFormat("en", { timeZone }));
  } catch {
    return false;
  }
}

const timeZone = picked(() => ({
  placeholder: "Type a city",
  async search(typed) {
    const listed = ["UTC", ...Intl.supportedValuesOf("timeZone")];
    const city = capitals(typed.toLowerCase()).replaceAll(" ", "_");
    // Some browsers list a city only by its old name, such as Calcutta.
    const renamed = listed.some((zone) => zone.toLowerCase().endsWith(`/${city.toLowerCase()}`)) ? [] : [...new Set(listed.map((zone) => `${zone.split("/")[0]}/${city}`))].filter(isZone);
    return [...new Set([...renamed, ...listed.filter((zone) => zone.toLowerCase().includes(city.toLowerCase()))])]
      .map((zone) => ({ value: zone, label: zone, name: zone.split("/").at(-1)?.replaceAll("_", " ") }));
  },
}));

/** @type {import("./fields.js").Part} */
export const openingHours = {
  title: "Opening hours",
  option: {
    path: "hours",
    label: "Send calls elsewhere when the office is closed",
    help: "The night switch closes it too.",
    fresh: () => ({ time_zone: Intl.DateTimeFormat().resolvedOptions().timeZone, open: ["mon-fri 09:00-17:00"] }),
  },
  fields: [
    { path: "hours.closed", label: "When closed, calls go to", type: destination(), required: true },
    { path: "hours.time_zone", label: "Time zone", type: timeZone, required: true },
    { path: "hours.open", label: "Open", type: rows(period, "Add hours", () => "sat 09:00-13:00"), required: true, help: "For a whole day, give midnight as both times. For a lunch break, add a second row." },
    { path: "hours.holidays", label: "Holidays", type: rows(holiday, "Add a holiday", () => ""), help: "The office is closed all day. Leave the second date empty for a single day." },
  ],
};

/** @type {import("./list.js").Column} */
export const hoursColumn = ["Open", ({ hours }) => (hours ? hours.open.map(capitals).join("; ") : "Always")];
