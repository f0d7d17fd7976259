# Two machines with one name fenced each other for ever

A model that tested the operator's tools and had written none of the code found this. `test/repro/operator-two-invitations-one-name` shows it.

## How it showed

Two invitations in a row both chose s4. Once both had joined, neither took calls.

## Cause

A new incarnation fenced every live server of its name, at whichever endpoint, and the fenced one joined again.

## Fix

Before it joins, a server asks a live namesake at another endpoint who it is (`node/identity.go`). If that answers, the newcomer stops with status 2. If it is silent, only a process that has not had the name yet may take it, so two that cannot reach each other do not take turns. The list of members outranks both.

Reserving names in `invite` would not have covered files that are copied by hand.

## Tests

`TestOneNameAndOneAddressBelongToOneMachine`. The script's new machines now use the mode `loopback`, like its founders. In the mode `hook` they lacked the privilege to add their address, and a server now gives such an address up, so the control failed too.

## Cost

Replacing a server that is silent but not yet fenced takes up to 2 s longer.
