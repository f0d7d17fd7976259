# How an operator's tools trust a cluster, and find a node that works

## One secret to hand out

Nodes derive their certificates from the cluster's secret, so no public authority vouches for an admin port. A client could be given a certificate file beside its token,
but then `--insecure` follows within a week, and with it the token goes to whoever answers. So a token carries 16 bytes of the authority's fingerprint, and the client checks
the chain against that before it sends anything.

The nodes' own authority uses Ed25519, which browsers do not accept in certificates. The admin ports therefore have a second authority, on P-256, derived from the same secret.
Its certificate is signed deterministically, so every machine writes the same `admin-ca.pem`.

A browser still warns until that file is imported, which is too much for a demo. Serving plain HTTP on loopback nodes would have been a second, weaker door in the server.
Instead `stayline console` runs a proxy on the operator's own loopback, with a key that dies with it. It uses the ordinary client, so the page also goes on when the node that it was reading is the one that dies.

## Frozen nodes

A frozen node accepts TCP connections and keeps old ones open, and the moment at which an operator most wants `status` is the moment after a freeze.

| Option | Verdict |
|---|---|
| A timeout for each request | An import takes seconds and a history stream never ends; no one value fits. |
| Send each request to several nodes | Doubles the work of an import. |
| **Race a cheap probe, then watch the connection** | Chosen. |

Before each request the client probes the node that answered last, and the others from 50 ms on; the first that reaches the store wins. While the request runs, HTTP/2 pings
end it within 3 s of a freeze, and it starts again elsewhere. That needs every operation to be safe to repeat, which is why a drain is "POST until nothing is left", and why a
change says what should be and not what to do. If no node reaches the store, the client takes any that answers, so that `status` can say why.

The first wiring started the API only after the provisioning had loaded, which needs a majority. So a node restarted without one, which is when it has most to explain, answered nothing. It now starts first.

## Founding and joining

A join that asks the running cluster for its secret needs a one-time code, a protocol and a running cluster, and the store cannot start until all founders are there.
Founding on one machine and growing to three avoids that, but leaves the first node's file naming only itself: with an empty disk it would found a second cluster.
So `init` plans all the founders, and the invitation simply holds the secret and their files. It is read from standard input, to keep it out of the shell's history and `ps`.
