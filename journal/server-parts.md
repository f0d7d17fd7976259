# The server as parts that own their state

## Problem

`server.Server` had 186 methods and 55 fields in 26 files. The files were small, but any line could touch any field, and a takeover could be
tested only by making a whole server. The ledger was about to replace every store access of a call, and those were spread over five files.

## What we chose

Each job is a package under `internal/server`, with its state in unexported fields. They share one small `part.Env`: who the server is, its loop,
its view and its writes to the root store. The package `server` only wires them together.

The parts call each other in cycles. An owner gives orders to a holder, whose answers go through the router back to the owner. We considered three ways to express that:

| Way | Why, or why not |
|---|---|
| Every part returns effects, and the wiring dispatches them | A local holder answers in the middle of an owner's step, and the order of such answers matters. Keeping it would have meant a second scheduler. Not built. |
| An interface for every dependency | It hides where a call goes, and each new method has to be written three times. Used only where a test replaces the other side. |
| Concrete types downwards, and plain functions upwards | Chosen. The cycles are then the few closures in `Server.wire`. |

The takeover is the exception. It depends on no other part, and does everything through its `Effects`, because it is what we most need to read and test alone.

## How we knew that nothing changed

The simulation hashes everything that happens in a run. For 300 ordinary and 40 harsh seeds, each hash was the same before and after the split.

## Claims

Claims used to be paced together with their re-INVITEs, one write each, so a hold or a BYE could wait for a second. The ledger claims a share in one command, so
only the re-INVITEs still need pacing. A claimed call holds back its first step until its turn, or until an end says something.

The claim waits 40 ms after the server is quiet. We tried 20 ms first, and in the simulation the claim then came before the audio was back.
Decoding a share holds the loop, and other survivors' orders to reopen anchors would wait behind that.
