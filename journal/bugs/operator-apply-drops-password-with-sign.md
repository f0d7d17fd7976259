# `apply` drops a password that starts with a sign

**Found by** a model that tested the operator's tools and had written none of them. `test/repro/operator-apply-drops-password-with-sign` shows it.

**How it showed.** `password: !Xk9q-7` was applied with exit 0, and the old password stayed. So did one that began with `&` or `#`.

**Cause.** YAML reads a tag, an anchor or a comment there, and so an empty value. An omitted password stays.

**Fix.** A text field with a tag of its own, or with an anchor and no value, is refused with its line. So is a password or secret that has only a comment with no space after the `#`. Other settings may still be turned off in that way, since a node must go on starting with such a file.

**Test.** `TestTextThatBeginsWithASignIsReadAsWrittenOrRefused`.

**Cost.** A file with anchors, tags or such comments is parsed twice.
