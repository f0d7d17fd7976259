// @ts-check
// SIP over one WebSocket (RFC 7118), as far as a phone of this cluster needs it.

/** @typedef {{servers: string[], domain: string, extension: string, password: string}} Account */
/** @typedef {{callID: string, local: string, remote: string, target: string, sequence: number}} Dialog */
/** @typedef {{headers?: string[], body?: string}} Content */

const keepAliveMS = 2000;
/** A connection that leaves so many keep-alives unanswered is given up, as when a fixed address has gone. */
const mostUnanswered = 5;
const reconnectMS = 1000;
/** RFC 3261's timers B and F. */
const timeoutMS = 32_000;
const registrationSeconds = 600;

export const token = () => crypto.randomUUID().replaceAll("-", "");

export class Message {
  /** @param {string} text */
  constructor(text) {
    const end = text.indexOf("\r\n\r\n");
    const [first, ...lines] = text.slice(0, end).split("\r\n");
    const [, status = "0", reason = ""] = first.match(/^SIP\/2\.0 (\d+) (.*)/) ?? [];
    this.lines = lines;
    this.body = text.slice(end + 4);
    /** It is 0 in a request. */
    this.status = Number(status);
    this.reason = reason;
    [this.sequence, this.method] = this.header("CSeq").split(" ");
    this.transaction = `${this.header("Via").match(/;branch=([^;,]+)/)?.[1]} ${this.method}`;
  }

  /** @param {string} name */
  header(name) {
    return this.lines.find((line) => line.toLowerCase().startsWith(`${name.toLowerCase()}:`))?.slice(name.length + 1).trim() ?? "";
  }

  get contact() {
    return this.header("Contact").match(/<([^>]+)>/)?.[1];
  }
}

/** @param {...string} parts */
async function digest(...parts) {
  const sum = await crypto.subtle.digest("SHA-256", new TextEncoder().encode(parts.join(":")));
  return [...new Uint8Array(sum)].map((byte) => byte.toString(16).padStart(2, "0")).join("");
}

/** Agent keeps an extension registered, and carries its transactions. */
export class Agent {
  /** @type {WebSocket | undefined} */
  #socket;
  #host = `${token()}.invalid`;
  /** @type {Map<string, (response: Message) => void>} */
  #pending = new Map();
  /**
   * A server that has taken a call over may repeat a request, which must get the same response.
   * @type {Map<string, string>}
   */
  #responses = new Map();
  #connection = new EventTarget();
  #timer = 0;
  #attempts = 0;

  /**
   * @param {Account} account
   * @param {(message: Message) => void} received Takes each new request, and each response that nothing waits for.
   * @param {(state: "registered" | "unreachable" | "unavailable" | "refused", detail: string) => void} changed
   */
  constructor(account, received, changed) {
    this.account = account;
    this.received = received;
    this.changed = changed;
    this.contact = `Contact: <sip:${encodeURIComponent(account.extension)}@${this.#host};transport=ws>`;
    this.registration = { ...this.dialog(account.extension), target: `sip:${account.domain}` };
    this.#connect();
  }

  /**
   * @param {string} number
   * @returns {Dialog}
   */
  dialog(number) {
    const uri = (/** @type {string} */ user) => `sip:${encodeURIComponent(user)}@${this.account.domain}`;
    return { callID: token(), local: `<${uri(this.account.extension)}>;tag=${token()}`, remote: `<${uri(number)}>`, target: uri(number), sequence: 0 };
  }

  close() {
    const socket = this.#socket;
    this.#socket = undefined;
    clearTimeout(this.#timer);
    socket?.close();
  }

  get connected() {
    return this.#socket?.readyState === WebSocket.OPEN;
  }

  #connect() {
    const server = this.account.servers[this.#attempts++ % this.account.servers.length];
    const socket = (this.#socket = new WebSocket(`wss://${server}/`, "sip"));
    let unanswered = 0;
    const keepAlive = setInterval(() => (unanswered++ < mostUnanswered ? this.#write("\r\n\r\n") : lost()), keepAliveMS);
    const lost = () => {
      clearInterval(keepAlive);
      if (this.#socket !== socket) return;
      this.close();
      this.#later(reconnectMS, () => this.#connect());
      this.changed("unreachable", server);
      this.#connection.dispatchEvent(new Event("lost"));
    };
    socket.binaryType = "arraybuffer";
    socket.onopen = () => this.#register();
    socket.onmessage = ({ data }) => {
      unanswered = 0;
      this.#read(typeof data === "string" ? data : new TextDecoder().decode(data));
    };
    socket.onclose = lost;
  }

  /**
   * @param {number} ms
   * @param {() => void} action
   */
  #later(ms, action) {
    clearTimeout(this.#timer);
    this.#timer = setTimeout(action, ms);
  }

  async #register() {
    const socket = this.#socket;
    const response = await this.request("REGISTER", this.registration, { headers: [this.contact, `Expires: ${registrationSeconds}`] });
    if (socket !== this.#socket || socket?.readyState !== WebSocket.OPEN) return;
    if (response.status === 408 || response.status >= 500) {
      this.#later(1000 * parseInt(response.header("Retry-After")) || keepAliveMS, () => this.#register());
      return this.changed("unavailable", `${response.status} ${response.reason}`);
    }
    if (response.status !== 200) return this.changed("refused", `${response.status} ${response.reason}`);
    const granted = response.lines.join("\n").match(new RegExp(`${this.#host}[^,\n]*;expires=(\\d+)`))?.[1] ?? registrationSeconds;
    this.#later(500 * Number(granted), () => this.#register());
    this.changed("registered", "");
  }

  /** @param {string} text */
  #read(text) {
    if (text.trim() === "") return;
    const message = new Message(text);
    if (message.status !== 0) return (this.#pending.get(message.transaction) ?? this.received)(message);
    if (message.method === "ACK") return;
    const earlier = this.#responses.get(message.transaction);
    if (earlier !== undefined) return this.#write(earlier);
    this.#responses.set(message.transaction, "");
    this.received(message);
  }

  /** @param {string} text */
  #write(text) {
    if (text && this.connected) this.#socket?.send(text);
  }

  /**
   * @param {string[]} lines
   * @param {Content} content
   */
  #compose(lines, { headers = [], body = "" }) {
    const type = body ? ["Content-Type: application/sdp"] : [];
    return [...lines, ...headers, ...type, `Content-Length: ${new TextEncoder().encode(body).length}`, "", body].join("\r\n");
  }

  /**
   * Sends a request under the dialog's present sequence number, and waits for nothing.
   * @param {string} method
   * @param {Dialog} dialog
   * @param {Content} content
   */
  send(method, dialog, content = {}, branch = `z9hG4bK${token()}`) {
    this.#write(this.#compose([
      `${method} ${dialog.target} SIP/2.0`, `Via: SIP/2.0/WSS ${this.#host};branch=${branch}`, "Max-Forwards: 70",
      `From: ${dialog.local}`, `To: ${dialog.remote}`, `Call-ID: ${dialog.callID}`, `CSeq: ${dialog.sequence} ${method}`,
    ], content));
    return branch;
  }

  /**
   * Returns the final response, after it has answered a challenge. The signal cancels an INVITE.
   * @param {string} method
   * @param {Dialog} dialog
   * @param {Content & {progress?: (response: Message) => void, signal?: AbortSignal}} options
   */
  async request(method, dialog, options = {}) {
    const response = await this.#transact(method, dialog, options);
    if (response.status !== 401 && response.status !== 407 || options.signal?.aborted) return response;
    const headers = [...(options.headers ?? []), await this.#credentials(response, dialog.target)];
    return this.#transact(method, dialog, { ...options, headers });
  }

  /**
   * @param {string} method
   * @param {Dialog} dialog
   * @param {Content & {progress?: (response: Message) => void, signal?: AbortSignal}} options
   * @returns {Promise<Message>}
   */
  #transact(method, dialog, options) {
    const sent = { ...dialog, sequence: ++dialog.sequence };
    const branch = this.send(method, sent, options);
    const cancel = () => this.send("CANCEL", sent, {}, branch);
    options.signal?.addEventListener("abort", cancel);
    return new Promise((resolve) => {
      const finish = (/** @type {Message} */ response) => {
        options.signal?.removeEventListener("abort", cancel);
        this.#connection.removeEventListener("lost", lost);
        this.#pending.delete(`${branch} ${method}`);
        resolve(response);
      };
      // The cluster answers a first INVITE on the next connection, and no other request.
      const lost = () => finish(new Message("SIP/2.0 503 Connection Lost\r\n\r\n"));
      if (dialog.remote.includes(";tag=")) {
        if (!this.connected) return lost();
        this.#connection.addEventListener("lost", lost);
      }
      const timeout = setTimeout(() => finish(new Message("SIP/2.0 408 Request Timeout\r\n\r\n")), timeoutMS);
      this.#pending.set(`${branch} ${method}`, (response) => {
        clearTimeout(timeout);
        if (response.status < 200) return options.progress?.(response);
        if (method === "INVITE" && response.status >= 300) this.send("ACK", { ...sent, remote: response.header("To") }, {}, branch);
        finish(response);
      });
    });
  }

  /**
   * Browsers have no MD5, and the cluster takes SHA-256 whichever it asks for.
   * @param {Message} refusal
   * @param {string} uri
   */
  async #credentials(refusal, uri) {
    const [asked, given] = refusal.status === 401 ? ["WWW-Authenticate", "Authorization"] : ["Proxy-Authenticate", "Proxy-Authorization"];
    const [realm, nonce] = ["realm", "nonce"].map((name) => refusal.header(asked).match(new RegExp(`\\b${name}="([^"]*)"`))?.[1] ?? "");
    const { extension, password } = this.account;
    const cnonce = token();
    const response = await digest(await digest(extension, realm, password), nonce, "00000001", cnonce, "auth", await digest(refusal.method, uri));
    return `${given}: Digest username="${extension}", realm="${realm}", nonce="${nonce}", uri="${uri}", algorithm=SHA-256, ` +
      `qop=auth, nc=00000001, cnonce="${cnonce}", response="${response}"`;
  }

  /**
   * @param {Message} request
   * @param {string} status With its reason.
   * @param {Content & {to?: string}} content
   */
  respond(request, status, content = {}) {
    const copied = request.lines.filter((line) => /^(Via|From|Call-ID|CSeq):/i.test(line));
    const text = this.#compose([`SIP/2.0 ${status}`, ...copied, `To: ${content.to ?? request.header("To")}`], content);
    this.#responses.set(request.transaction, text);
    if (!status.startsWith("1")) setTimeout(() => this.#responses.delete(request.transaction), timeoutMS);
    this.#write(text);
  }
}
