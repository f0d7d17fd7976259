// @ts-check
// The Setup tab, in which the operator manages tenants, numbers and the ways to carriers.
import { frame } from "./frame.js";
import { importing } from "./import.js";
import { kinds } from "./setup-kinds.js";
import { screenOf } from "./things.js";

/** @type {import("../views.js").Module["open"]} */
export const open = (root, { grant }, args) => frame(root, [...kinds.map(screenOf), ...(grant.read_only ? [] : [importing])], { grant, tenant: "", address: ["setup"] }, args);
