// @ts-check
import { button, element, find } from "../dom.js";
import { ring } from "./bell.js";
import { Call } from "./call.js";
import { Agent } from "./sip.js";

const usualPort = 7443;
const listenMS = 50;
const packetMS = 20;

const field = (/** @type {string} */ id) => /** @type {HTMLInputElement} */ (find(`#${id}`));
const showProblem = (/** @type {(Node | string)[]} */ ...content) => find("#problem").replaceChildren(...content.filter(Boolean));

/** @type {Agent} */
let agent;
/** @type {Call | undefined} */
let call;
/** @type {MediaStreamTrack | undefined} */
let tone;

const title = document.title;

function show() {
  const state = call?.state ?? "idle";
  const party = call?.party;
  document.title = state === "ringing" ? `${party} is calling` : title;
  ring(state === "ringing");
  const starting = agent.connected ? { idle: "Ready", calling: `Calling ${party}` } : { idle: "Not connected", calling: `Waiting for a connection, to call ${party}` };
  find("#state").textContent =
    { ...starting, ringing: `${party} is calling`, connected: `Connected to ${party}`, holding: `${party} is on hold` }[state];
  for (const part of document.querySelectorAll("[data-in]")) part.toggleAttribute("hidden", !part.getAttribute("data-in")?.includes(state));
}

async function voice() {
  if (!field("tone").checked) return (await navigator.mediaDevices.getUserMedia({ audio: true })).getTracks()[0];
  if (!tone) {
    const audio = new AudioContext();
    const [oscillator, output] = [audio.createOscillator(), audio.createMediaStreamDestination()];
    oscillator.connect(new GainNode(audio, { gain: 0.1 })).connect(output);
    oscillator.start();
    [tone] = output.stream.getTracks();
  }
  return tone.clone();
}

/**
 * Shows whether audio arrives, and the longest time between two packets, other than across a hold.
 * It asks the connection, since a receiver's list of sources is empty once a new stream has begun.
 * @param {Call} heard
 */
async function measureSilence(heard) {
  let [last, packets, longest] = [0, 0, 0];
  let talking = 0; // Since when the call has been off hold.
  while (heard.connection.connectionState !== "closed") {
    const streams = [...(await heard.connection.getStats()).values()].filter((stats) => stats.type === "inbound-rtp" && stats.lastPacketReceivedTimestamp);
    const [newest] = streams.sort((a, b) => b.lastPacketReceivedTimestamp - a.lastPacketReceivedTimestamp);
    talking = heard.state === "connected" && newest ? talking || newest.timestamp : 0;
    if (talking) {
      const { timestamp, lastPacketReceivedTimestamp: arrived, packetsReceived } = newest;
      if (last > talking) longest = Math.max(longest, arrived - last - packetMS * Math.max(0, packetsReceived - packets - 1));
      [last, packets] = [arrived, packetsReceived];
      const silentS = Math.floor((timestamp - Math.max(last, talking)) / 1000);
      find("#silence").textContent = silentS > 0 ? `No audio has arrived for ${silentS} s.` : `Audio is arriving. Its longest gap was ${Math.round(longest)} ms.`;
    }
    await new Promise((resolve) => setTimeout(resolve, listenMS));
  }
}

/** @param {string | import("./sip.js").Message} other */
function begin(other) {
  const begun = (call = new Call(agent, other, (why) => {
    showProblem(why);
    show();
  }));
  begun.connection.addEventListener("track", ({ track }) => {
    /** @type {HTMLAudioElement} */ (find("audio")).srcObject = new MediaStream([track]);
    measureSilence(begun);
  }, { once: true });
  find("#silence").textContent = "No audio has arrived yet.";
  showProblem();
  show();
  return begun;
}

/**
 * @param {Call} current
 * @param {"dial" | "answer"} action
 */
function speak(current, action) {
  voice().then((track) => current[action](track), (error) => current.hangUp(`The microphone cannot be used: ${error.message}. You can send a tone instead.`));
}

/** @param {import("./sip.js").Message} message */
function received(message) {
  const current = call?.state === "idle" ? undefined : call;
  if (current?.dialog.callID === message.header("Call-ID")) current.take(message);
  else if (message.status !== 0) return;
  else if (message.method === "CANCEL" || message.header("To").includes(";tag=")) agent.respond(message, "481 Call Does Not Exist");
  else if (message.method !== "INVITE") agent.respond(message, "200 OK");
  else if (current) agent.respond(message, "486 Busy Here");
  else begin(message);
}

/** @type {Agent["changed"]} */
function registrationChanged(state, detail) {
  const { extension, domain } = agent.account;
  if (state === "unreachable") {
    show();
    const link = Object.assign(element("a", "", "open this page and accept it"), { href: `https://${detail}/`, target: "_blank" });
    return showProblem(`${detail} cannot be reached, and the phone keeps trying. If the browser does not trust its certificate, `, link, ".");
  }
  if (state === "unavailable") return showProblem(`The cluster answered ${detail}, and the phone keeps trying.`);
  const registered = state === "registered";
  if (!registered) {
    call?.hangUp();
    agent.close();
  }
  showProblem(registered ? "" : `The cluster answered ${detail}. Check the domain, the extension and its password.`);
  find("#account").hidden = registered;
  find("#phone").hidden = !registered;
  find("#who").textContent = registered ? `${extension}@${domain}` : "";
  show();
}

find("#account").onsubmit = (event) => {
  event.preventDefault();
  const [server, domain, extension] = ["server", "domain", "extension"].map((id) => field(id).value.trim());
  const addresses = server.split(/[\s,]+/).map((text) => URL.parse(`ws://${text.replace(/^\w+:\/\//, "")}`));
  if (addresses.includes(null)) return showProblem("A service address should be a name or an IP address, with or without a port.");
  localStorage.setItem("server", server);
  localStorage.setItem("domain", domain);
  agent?.close();
  const servers = addresses.map((address) => `${address?.hostname}:${address?.port || usualPort}`);
  agent = new Agent({ servers, domain, extension, password: field("password").value }, received, registrationChanged);
};
find("#phone").onsubmit = (event) => {
  event.preventDefault();
  const number = field("number").value.replace(/[\s()-]/g, "");
  if (number && (call?.state ?? "idle") === "idle") speak(begin(number), "dial");
};
find("#answer").onclick = () => call && speak(call, "answer");
find("#hold").onclick = () => call?.hold(true);
find("#resume").onclick = () => call?.hold(false);
find("#hang-up").onclick = window.onpagehide = () => call?.hangUp();
find("#keys").append(...[..."123456789*0#"].map((key) => Object.assign(button(key, () => call?.press(key)), { type: "button" })));

const known = localStorage.getItem("addresses")?.split(" ") ?? [];
find("#servers").append(...known.map((address) => new Option(address)));
field("server").value = localStorage.getItem("server") ?? known[0] ?? "";
field("domain").value = localStorage.getItem("domain") ?? "";
