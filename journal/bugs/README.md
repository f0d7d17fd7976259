# Bugs

Each file gives one bug: how it showed, its cause, what was tried, and its test. **Nearly all are fixed.**

The open ones are exactly those in [test/open/bugs.txt](../../test/open/bugs.txt). The README describes them under [known issues](../../README.md#known-issues), and those that no system can close under [limits](../../README.md#limits).

A name usually begins with the area in which the bug was found, such as `store-`, `trunks-` or `bills-`. If [test/repro](../../test/repro) has a script of the same name, that shows the bug on a real cluster.
