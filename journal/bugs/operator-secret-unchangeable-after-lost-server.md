# A server that was lost for good blocked every change of the secret

A model that tested the operator's tools and had written none of the code found this. `test/repro/operator-secret-unchangeable-after-lost-server` shows it.

## How it showed

`secret accept` said to remove the dead server, which had been done. It also stayed in `status` for ever (p3 in the list of known bugs).

## Cause

`status` lists a dead server for as long as its addresses exist, and each step needs an answer from every node that is listed.

## Fix

`members remove` marks a server that does not answer as gone, member or not. It is then not listed, and its next incarnation clears the mark. Its addresses keep their home, so a replacement still inherits them.

Passing over every server that is down would have cut off one that was only restarting.

## Tests

`TestOneNameAndOneAddressBelongToOneMachine`.

## Cost

One key for each such server, which earlier builds ignore.
