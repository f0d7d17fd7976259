# A save sends what has changed

A save sent the whole call, 1.96 KB in the lab's traffic, and compressing a batch gained only 11 to 24%, since two thirds of the calls are sealed. From level 5 it sends a patch.

| Bytes for a save's value, anchors and summary | | µs |
|---|---|---|
| As they are | 1,465, 230, 127 | |
| s2 | 972, 188, 130 | 3 |
| s2 with a fixed dictionary | 772, 159, 113 | 7 |
| zstd with a fixed dictionary | 679, 158, 111 | 42 |
| s2 with the last save as its dictionary, which allocates 32 KB for each part | 261, 36, 30 | 18 |
| **`codec.Diff`** | 337, 34, 27 | 7 |
