// @ts-check
import { Refusal, send } from "../api.js";
import { element } from "../dom.js";
import { action, apiPath, attempt, make, task } from "./frame.js";

export const soundTimeoutMS = 600_000;
const sampleRate = 8000;
const longestMinutes = 10;
const largestMB = 200;

/** @param {string} path */
export const fetchSound = async (path) => (await send(path, { timeoutMS: soundTimeoutMS })).blob();

/** Only one sound plays, and is held in memory, at a time. */
let stopPlaying = () => {};

/**
 * Is a button that becomes a player. The API wants its token in a header, so the player cannot fetch by itself.
 * @param {() => Promise<Blob>} load
 */
export function player(load) {
  const button = task("Play", async () => {
    const audio = make("audio", { src: URL.createObjectURL(await load()), controls: true, autoplay: true });
    stopPlaying();
    stopPlaying = () => (audio.replaceWith(button), URL.revokeObjectURL(audio.src));
    button.replaceWith(audio);
    audio.focus();
  });
  return button;
}

/** @type {(path: string, name: string) => HTMLElement} */
export const download = (path, name) => task("Download", async () => {
  const href = URL.createObjectURL(await fetchSound(path));
  make("a", { href, download: name }).click();
  setTimeout(() => URL.revokeObjectURL(href), 60_000);
});

/**
 * Turns whatever the browser can play, such as a mobile's voice memo, into the 8 kHz mono WAV that calls use.
 * @param {File} file
 */
async function asWAV(file) {
  if (file.size > largestMB * 1e6) throw new Refusal(413, `the file may have ${largestMB} MB at most`);
  const sound = await new OfflineAudioContext(1, 1, sampleRate).decodeAudioData(await file.arrayBuffer()).catch(() => {
    throw new Refusal(422, `the file ${file.name} is not a sound that this browser can read; use WAV or MP3`);
  });
  if (sound.duration > 60 * longestMinutes) throw new Refusal(413, `a sound may last ${longestMinutes} minutes at most`);
  const channels = Array.from({ length: sound.numberOfChannels }, (_, i) => sound.getChannelData(i));
  const samples = new Int16Array(sound.length).map((_, i) => 32767 * Math.max(-1, Math.min(1, channels.reduce((sum, channel) => sum + channel[i], 0) / channels.length)));
  const format = [Uint32Array.of(16), Uint16Array.of(1, 1), Uint32Array.of(sampleRate, 2 * sampleRate), Uint16Array.of(2, 16)];
  return new Blob(["RIFF", Uint32Array.of(36 + samples.byteLength), "WAVEfmt ", ...format, "data", Uint32Array.of(samples.byteLength), samples], { type: "audio/wav" });
}

/** @type {(label: string, take: (wav: Blob) => Promise<unknown>) => Node[]} */
export function upload(label, take) {
  const input = make("input", { type: "file", accept: "audio/*", hidden: true });
  const button = action(label, () => input.click());
  input.onchange = () => attempt(button, async () => {
    const [file] = input.files ?? [];
    input.value = "";
    if (file) await take(await asWAV(file));
  });
  return [button, input];
}

/** @type {(blob: Blob) => Promise<string>} */
const dataURL = (blob) => new Promise((resolve) => {
  const reader = new FileReader();
  reader.onload = () => resolve(String(reader.result));
  reader.readAsDataURL(blob);
});

/** @type {import("./controls.js").Type} Its value is a stored sound's name, or the data URL of one that is not saved yet. */
export const sound = {
  layout: "wide",
  show: (value, { tenant }) => (value ? player(async () => (value.startsWith("data:")
    ? new Blob([Uint8Array.from(atob(value.split(",")[1]), (byte) => byte.charCodeAt(0))], { type: "audio/wav" })
    : fetchSound(apiPath("tenants", tenant(), "sounds", value)))) : ""),
  edit(value, set, context) {
    const row = element("div", "row wraps");
    /** @param {string} [chosen] */
    const change = (chosen) => (set(chosen), draw(chosen), row.querySelector("button")?.focus());
    /** @param {string} [shown] */
    function draw(shown) {
      row.replaceChildren(
        sound.show(shown, context),
        ...upload(shown ? "Replace…" : "Choose a sound file…", async (wav) => change(await dataURL(wav))),
        shown && !context.required ? action("Remove", () => change()) : "",
        shown?.startsWith("data:") ? element("span", "faint", "Not saved yet") : "",
      );
    }
    draw(value);
    return row;
  },
};
