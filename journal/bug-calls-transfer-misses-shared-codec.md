# An attended transfer drops the caller, or leaves the colleague deaf, though both have PCMU

**Found by** a model that tested calls and carriers and had written none of the code.

**How it showed.** A carrier on G.729 was handed to a colleague who had answered the consultation with G.722. Both had PCMU. Either both got BYE, or the colleague took PCMU and the carrier went on with G.729.

**Cause.** `offers.wanted` has only the codecs in use, and not those that an end has named. After one refusal `RefusesChange` stays set, although the peer's codecs have changed since.

It is open.

**Test.** The script is `test/repro/calls-transfer-misses-shared-codec`.
