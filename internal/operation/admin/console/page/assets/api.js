// @ts-check

/**
 * @typedef {{name: string, read_only?: boolean, tenant?: string}} Grant
 * @typedef {{grant: Grant, act: (action: () => Promise<unknown>) => Promise<void>}} Session
 */

/**
 * @template T
 * @typedef {{items: T[], next?: string}} Page
 */

export class Refusal extends Error {
  /**
   * @param {number} status
   * @param {string} detail
   */
  constructor(status, detail) {
    super(detail);
    this.status = status;
  }
}

/**
 * @param {string} path
 * @param {Record<string, string>} query
 */
export async function request(path, query = {}, method = "GET") {
  const token = sessionStorage.getItem("token") ?? "";
  if (/[^!-~]/.test(token)) throw new Refusal(401, "the token has a stray character");
  const response = await fetch(`v1/${path}?${new URLSearchParams(query)}`, {
    method,
    headers: { Authorization: `Bearer ${token}` },
    signal: AbortSignal.timeout(12_000),
  });
  if (!response.ok) {
    const refusal = await response.json().catch(() => ({ detail: "no node answers" }));
    throw new Refusal(response.status, refusal.detail);
  }
  return response.json();
}
