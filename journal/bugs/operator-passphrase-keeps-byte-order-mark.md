# A passphrase kept its file's byte-order mark

**Found by** a model that tested the operator's tools and had written none of the code.

**How it showed.** A backup that was encrypted with a file from Notepad did not open with the same text typed again.

**Cause.** The line's bytes were taken as they were.

**Fix.** The file is decoded as sheets and YAML files are. A restore also tries the undecoded bytes, so earlier backups still open with their own file.

**Test.** `TestAPassphraseIsTheTextThatItsFileShows`. The script is `test/repro/operator-passphrase-keeps-byte-order-mark`.
