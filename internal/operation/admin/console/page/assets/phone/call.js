// @ts-check
import { token } from "./sip.js";

/** @typedef {import("./sip.js").Message} Message */
/** @typedef {"idle" | "calling" | "ringing" | "connected" | "holding"} State */

/** A hold or a resume is tried so often while the cluster refuses it for the moment. */
const mostTries = 4;

/** Call is one dialog and its audio. The cluster needs none of our ICE candidates, so no description waits for them. */
export class Call {
  connection = new RTCPeerConnection();
  /** @type {State} */
  state = "calling";
  #ended = new AbortController();
  /** @type {Message | undefined} */
  #invite;
  /** Changes of the connection's descriptions take turns. */
  #turn = Promise.resolve();
  #offering = false;
  #retry = 0;

  /**
   * @param {import("./sip.js").Agent} agent
   * @param {string | Message} other The number to call, or the INVITE that calls us.
   * @param {(why: string) => void} changed
   */
  constructor(agent, other, changed) {
    this.agent = agent;
    this.changed = changed;
    if (typeof other === "string") {
      this.party = other;
      this.dialog = agent.dialog(other);
      return;
    }
    const remote = other.header("From");
    this.party = remote.match(/<sips?:([^@>]*)/)?.[1] ?? "";
    this.dialog = { callID: other.header("Call-ID"), local: `${other.header("To")};tag=${token()}`, remote, target: other.contact ?? "", sequence: 0 };
    this.#invite = other;
    this.state = "ringing";
    this.#respond(other, "180 Ringing");
  }

  /** @param {MediaStreamTrack} voice */
  async dial(voice) {
    if (!this.#speak(voice)) return;
    const offer = await this.#describe();
    if (this.state === "idle") return;
    // Each response may bring another answer, for which the connection needs an offer of its own.
    const take = (/** @type {Message} */ { body }) => this.#inTurn(async () => {
      if (!body) return;
      if (this.connection.signalingState === "stable") await this.#describe();
      await this.connection.setRemoteDescription({ type: "answer", sdp: body });
    });
    const response = await this.agent.request("INVITE", this.dialog, { headers: [this.agent.contact], body: offer, progress: take, signal: this.#ended.signal });
    if (response.status !== 200) return this.#end(`The call failed: ${response.status} ${response.reason}.`);
    this.dialog.remote = response.header("To");
    this.#acknowledge(response);
    if (this.#ended.signal.aborted) return void this.agent.request("BYE", this.dialog);
    take(response);
    this.#become("connected");
  }

  /** @param {MediaStreamTrack} voice */
  answer(voice) {
    const invite = this.#invite;
    if (!this.#speak(voice) || !invite) return;
    this.#inTurn(async () => {
      await this.#accept(invite);
      this.#become("connected");
    });
  }

  /** @param {boolean} holding */
  hold(holding, tries = mostTries) {
    if (this.#offering || this.state === "idle") return;
    clearTimeout(this.#retry);
    this.#offering = true;
    this.#inTurn(async () => {
      const [stream] = this.connection.getTransceivers();
      const before = stream.direction;
      stream.direction = holding ? "sendonly" : "sendrecv";
      const response = await this.agent.request("INVITE", this.dialog, { headers: [this.agent.contact], body: await this.#describe() });
      this.#offering = false;
      if (response.status !== 200) {
        stream.direction = before;
        const wait = tries > 1 ? this.#retryWait(response) : undefined;
        if (wait !== undefined) this.#retry = setTimeout(() => this.hold(holding, tries - 1), wait);
        else this.#become(this.state, `The call was not ${holding ? "put on hold" : "resumed"}: ${response.status} ${response.reason}. Try again.`);
        return this.connection.setLocalDescription({ type: "rollback" });
      }
      this.#acknowledge(response);
      await this.connection.setRemoteDescription({ type: "answer", sdp: response.body });
      this.#become(holding ? "holding" : "connected");
    });
  }

  /** @param {string} key */
  press(key) {
    const { dtmf } = this.connection.getSenders()[0];
    if (dtmf?.canInsertDTMF !== false) dtmf?.insertDTMF(dtmf.toneBuffer + key);
  }

  hangUp(why = "") {
    if (this.state === "ringing" && this.#invite) this.#respond(this.#invite, "486 Busy Here");
    if (this.state === "connected" || this.state === "holding") this.agent.request("BYE", this.dialog);
    this.#end(why);
  }

  /**
   * Takes a message of the dialog.
   * @param {Message} message
   */
  take(message) {
    if (message.status !== 0) {
      if (message.status === 200 && message.method === "INVITE") this.#acknowledge(message);
    } else if (message.method !== "INVITE") {
      this.#respond(message, "200 OK");
      if (message.method === "BYE") this.#end("");
      if (message.method === "CANCEL" && this.state === "ringing" && this.#invite) {
        this.#respond(this.#invite, "487 Request Terminated");
        this.#end("");
      }
    } else if (this.#offering || this.state === "calling") {
      this.#respond(message, "491 Request Pending");
    } else {
      this.#inTurn(() => this.#accept(message));
    }
  }

  /**
   * Returns the milliseconds after which to repeat an offer that came at a bad time (RFC 3261 §14).
   * @param {Message} refusal
   */
  #retryWait(refusal) {
    if (refusal.status === 491) return (this.#invite ? 0 : 2100) + 1900 * Math.random();
    if (refusal.status === 500) return 1000 * (parseInt(refusal.header("Retry-After")) || 1);
    return undefined;
  }

  /** @param {() => Promise<void>} change */
  #inTurn(change) {
    this.#turn = this.#turn.then(change).catch((error) => this.hangUp(`The audio could not be set up: ${error.message}`));
  }

  /**
   * Reports whether the call has a use for the voice.
   * @param {MediaStreamTrack} voice
   */
  #speak(voice) {
    if (this.state === "idle" || this.connection.getSenders().length > 0) {
      voice.stop();
      return false;
    }
    this.connection.addTrack(voice);
    this.#ended.signal.addEventListener("abort", () => voice.stop());
    let reached = false;
    this.connection.onconnectionstatechange = () => {
      reached ||= this.connection.connectionState === "connected";
      if (this.connection.connectionState !== "failed") return;
      this.hangUp(reached || !this.agent.connected ? "The call ended, because the connection to the cluster was lost." : "The browser cannot reach the cluster’s audio ports over UDP.");
    };
    return true;
  }

  async #describe() {
    await this.connection.setLocalDescription();
    return this.connection.localDescription?.sdp;
  }

  /** @param {Message} invite */
  async #accept(invite) {
    this.dialog.target = invite.contact ?? this.dialog.target;
    await this.connection.setRemoteDescription({ type: "offer", sdp: invite.body });
    this.#respond(invite, "200 OK", await this.#describe());
  }

  /** @param {Message} response */
  #acknowledge(response) {
    this.dialog.target = response.contact ?? this.dialog.target;
    this.agent.send("ACK", { ...this.dialog, sequence: Number(response.sequence) });
  }

  /**
   * @param {Message} request
   * @param {string} status
   * @param {string} [body]
   */
  #respond(request, status, body) {
    this.agent.respond(request, status, { to: this.dialog.local, headers: request.method === "INVITE" ? [this.agent.contact] : [], body });
  }

  /** @param {string} why */
  #end(why) {
    this.#become("idle", why);
    this.#ended.abort();
    this.connection.close();
  }

  /** @param {State} state */
  #become(state, why = "") {
    if (this.state === "idle") return;
    this.state = state;
    this.changed(why);
  }
}
