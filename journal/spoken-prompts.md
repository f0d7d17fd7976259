# The voice of the prompts

## The problem

Menus and voicemail need about a hundred prompts that are in the program, may be shipped, and are understood over G.711. Nobody could listen to the candidates, so a recogniser stood in for a caller.

## Options

Each voice said the 32 longer prompts, which were cut to 8 kHz µ-law and given to Debian's PocketSphinx with its general English model. The figure is how many of the 229 words came back in order.

| Synthesizer and voice | Words | Licence |
|---|---|---|
| **Flite, `rms`** | **175** | Carnegie Mellon's permissive one |
| Flite, `awb` | 165 | The same |
| Festival, `cmu_us_slt_arctic_hts` | 118 | Permissive |
| Flite, `slt` | 95 | The same as `rms` |
| eSpeak NG, `en-us` | 35 | GPL, for the program |

Our guess had been Festival's HTS voice. The recogniser was trained on wideband speech, and may suffer more from the missing band with a woman's voice, which both `slt` are. So the figure ranks the voices only roughly, and says nothing of how pleasant they are.
It was taken before the sound was filtered and encoded. No neural synthesizer was tried.

## Storing them

| Form | Size | What else |
|---|---|---|
| µ-law | About 1 MB, by their length | An Opus end needs an encoder, at 109 µs a frame. |
| **Opus at 14 kbit/s, from libopus** | 275 KB for 105 prompts | An Opus end gets the packets as they are. For G.711 each is decoded once, at its first use. |

With the codec and the code that plays and records, the program grew by 1.4 MB. Running the script twice gave the same bytes. Each file carries its text, so a test fails when a text changes and the script has not been run.
