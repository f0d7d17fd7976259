// @ts-check

/** @type {AudioContext | undefined} */
let audio;

/** @param {boolean} on */
export function ring(on) {
  if (!on) {
    audio?.close();
    audio = undefined;
  } else if (!audio) {
    audio = new AudioContext();
    const volume = 0.05;
    const [tone, cadence] = [new OscillatorNode(audio, { frequency: 880 }), new OscillatorNode(audio, { type: "square", frequency: 0.5 })];
    const gate = new GainNode(audio, { gain: volume });
    cadence.connect(new GainNode(audio, { gain: volume })).connect(gate.gain);
    tone.connect(gate).connect(audio.destination);
    tone.start();
    cadence.start();
  }
}
