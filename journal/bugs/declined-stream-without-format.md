# A declined stream without a format got 400

**Found by** a model that tested the server with the kinds of input that other servers' operators report and had written none of it, as a lead.

**How it showed.** `m=video 0 RTP/AVP` made the whole description malformed.

**Cause.** The parser wanted four fields in every `m=` line.

**Fix.** A stream with port 0 may have none. Our own line for it has the format 0.

**Test.** `TestParse` in `internal/sip/sdp`.

**Cost.** None.
