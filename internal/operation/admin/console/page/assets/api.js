// @ts-check

/**
 * @typedef {{name: string, read_only?: boolean, tenant?: string, scopes?: string[]}} Grant
 * @typedef {{grant: Grant, act: (action: () => Promise<unknown>) => Promise<void>, refresh: () => Promise<void>}} Session
 */

/**
 * @template T
 * @typedef {{items: T[], next?: string}} Page
 */

/**
 * Says whether the API lets a token reach a scope.
 * @param {Grant} grant
 * @param {string} scope
 */
export const has = ({ read_only, scopes = read_only ? ["read"] : ["write", "listen"] }, scope) => scopes.includes(scope) || (scope === "read" && scopes.includes("write"));

export class Refusal extends Error {
  /**
   * @param {number} status
   * @param {string} detail
   * @param {{location?: string, message: string}[]} causes The fields that were refused.
   */
  constructor(status, detail, causes = []) {
    super(detail);
    this.status = status;
    this.causes = causes;
  }
}

/** @param {unknown} error */
export const reason = (error) => (error instanceof Refusal ? error.message : "the node does not answer");

/** @param {unknown} error */
export const isSignedOut = (error) => error instanceof Refusal && error.status === 401;

/** The address under which the API is asked. It is empty for the page's own. */
export let node = "";
let reads = new AbortController();

const datePrecisionMS = 2000;
let clockErrorMS = 0;

/** Is Date.now by the cluster's clock. */
export const clusterNow = () => Date.now() + clockErrorMS;

/**
 * Sends later requests to another node, and gives up the reads that the last has not answered.
 * @param {string} address
 */
export function moveTo(address) {
  node = address;
  reads.abort();
  reads = new AbortController();
}

/**
 * Asks the API, and throws a Refusal unless it agrees. A body that is not a Blob is sent as JSON.
 * @param {string} path Under /v1/.
 * @param {{method?: string, query?: Record<string, string>, body?: unknown, headers?: Record<string, string>, timeoutMS?: number}} options
 */
export async function send(path, { method = "GET", query = {}, body, headers = {}, timeoutMS = 12_000 } = {}) {
  const token = sessionStorage.getItem("token") ?? "";
  if (/[^!-~]/.test(token)) throw new Refusal(401, "the token has a stray character");
  const raw = body === undefined || body instanceof Blob;
  const response = await fetch(`${node}v1/${path}?${new URLSearchParams(query)}`, {
    method,
    headers: { Authorization: `Bearer ${token}`, ...(raw ? {} : { "Content-Type": "application/json" }), ...headers },
    body: raw ? body : JSON.stringify(body),
    signal: AbortSignal.any([AbortSignal.timeout(timeoutMS), ...(method === "GET" ? [reads.signal] : [])]),
  });
  const ahead = Date.parse(response.headers.get("Date") ?? "") - Date.now();
  if (!Number.isNaN(ahead)) clockErrorMS = Math.abs(ahead) > datePrecisionMS ? ahead : 0;
  if (!response.ok) {
    const refusal = await response.json().catch(() => ({ detail: "no node answers" }));
    throw new Refusal(response.status, refusal.detail, refusal.errors);
  }
  return response;
}

/**
 * @param {string} path
 * @param {Record<string, string>} query
 * @param {unknown} [body]
 */
export async function request(path, query = {}, method = "GET", body) {
  const response = await send(path, { method, query, body });
  return response.status === 204 ? undefined : response.json();
}

/**
 * Returns the items of every page of a list.
 * @param {string} path
 * @param {Record<string, string>} query
 */
export async function listAll(path, query = {}) {
  const items = [];
  let cursor = "";
  do {
    const page = await request(path, { ...query, limit: "5000", cursor });
    items.push(...page.items);
    cursor = page.next;
  } while (cursor);
  return items;
}
