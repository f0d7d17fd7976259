# After a transfer, a dynamic payload number can come to mean another codec

**Open.**

**Who found it.** The models that wrote the manual listed it.

**How it shows.** A caller has Speex under 96, and is transferred to a phone that wants iLBC under 96. The caller is offered iLBC under 96, against RFC 3264 §8.3.2. A phone that refuses that has no audio in that codec.

**Cause.** Audio passes unchanged, so each end is given the other's numbers.

**What was tried.** Every offer gave such a codec a free number, as an offer to a browser does. The call then never had audio both ways, since the caller sent under a number that the target did not know. A fix needs anchors that rewrite each packet's type, and a stored table for each end.

**Test.** `go test -tags open ./internal/call -run TestATransferGivesNoPayloadNumberAnotherMeaning` is expected to fail.
