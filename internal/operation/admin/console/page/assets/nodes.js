// @ts-check
// The page asks the node that served it, and moves to another when that fails.
import { moveTo, node, request } from "./api.js";
import { find } from "./dom.js";

const learnEveryMS = 60_000;
const probeMS = 2000;

/** @type {string[]} */
let nodes = [];
let learntAt = -Infinity;
let searching = false;

export async function learnNodes() {
  // Without TLS this is the address of `stayline console`, which finds a node by itself.
  if (location.protocol !== "https:" || performance.now() - learntAt < learnEveryMS) return;
  try {
    nodes = (await request("page/nodes")).items;
    learntAt = performance.now();
  } catch {
    // The next refresh tries again.
  }
}

/** @param {string} address */
async function probe(address) {
  const response = await fetch(`${address}healthz?store=true`, { signal: AbortSignal.timeout(probeMS) });
  return response.ok ? address : Promise.reject(response);
}

/** Moves to the first node that reaches the store. The page stays at one that does, however slow its other answers are. */
export async function findAnotherNode() {
  if (searching || nodes.length === 0) return;
  searching = true;
  const [own, other] = await Promise.allSettled([probe(node), Promise.any(nodes.map(probe))]);
  if (own.status === "rejected" && other.status === "fulfilled") {
    moveTo(other.value);
    find("header a[target]").setAttribute("href", new URL("/phone.html", other.value).href);
  }
  searching = false;
}
