# Failures of the tests with real phones

| Fault | What was run | Result |
|---|---|---|
| The office's message lights no lamp. | See its page | [Fixed](bugs/interop-caller-hangs-up-before-beep.md). |
| Keys by INFO do not reach the PIN. | See its page | [Fixed](bugs/interop-linphone-holds-keys-back.md). |
| A restarted server does not get its address back within a minute. | Eleven clusters and a build on four cores, with the troubles printed | Not changed. It happened in 2 of 6 cases, and both servers had the trouble `starved`. A server that waits for work must get 10 ms of a core within 300 ms, in every trial for 10 s. That is the rule for [starved servers](../docs/internals/bad-links.md), and it is the same as in 98bdba91. Forgiving one failed trial was not tried: a fenced server is steady after 2 s, which may be before its second. |
