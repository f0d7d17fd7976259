# An emergency alert is stuck on a dead connection

**Found by** a model that tested the operator's tools and had written none of them.

**How it showed.** A tenant's emergency webhook spoke HTTP/2. The connection of one alert then lost its packets without a reset, while new connections worked.
All 34 tries of the next alert went onto that connection, and after 10 minutes the alert was given up. With HTTP/1.1 it came after 5 s.

**Cause.** `operation/alarm` used `http.DefaultTransport`. With HTTP/2 a time-out ends the stream and keeps the connection, which the kernel gives up only after some 15 minutes.

**Fix.** Each try has a connection of its own. Of the other HTTP clients, the API's pings its HTTP/2 connections, and the rest speak HTTP/1.1, where a time-out closes the connection.

**Test.** `TestNoTryUsesAnEarlierConnection`, and `test/repro/api-emergency-alert-stuck-on-dead-connection`.

**Cost.** A handshake for each alert.
