# Changing the cluster's secret

**Problem.** Every key follows from one secret, and an invitation holds it. After a leak the only remedy was to back up and restore into a new cluster, which drops every call.

**What depends on it.** Mutual TLS between nodes, the MAC of lease renewals, the audio link's cipher, digest nonces, the API's authority and root token, the ids of calls, and the seal on what is stored.

| Option | Verdict |
|---|---|
| Swap the secret on all nodes at one instant | Rejected. Nodes that are a few ms apart refuse each other's renewals, and a lease lasts tens of ms. |
| Keep link keys in the store, so that only TLS has to change | Rejected. Leases must work before a node has a view, and while the store has no majority. |
| Reload the file in a running node | Rejected for now. The keys reach two child processes, etcd and every link; a rolling restart already drops no call. |
| **Three rolling steps: accept, use, retire** | Built. Nodes one step apart always understand each other, and each command checks the running nodes' fingerprints before it writes. |

**Costs.** During a change, a bundle of audio is copied before it is opened, because a failed AES-GCM open wipes its buffer. Outside a change nothing is added. A digest nonce from a node on the other secret counts as stale, which costs the phone one more challenge.

**The API.** A token pins its authority, so a node needs two certificates during a change. The client names the pin in TLS's server name, and gets the one that it can check.

**What does not change.** Call ids and seals stay under the founding secret. A call's id must come out the same on every server, or a repeated INVITE would become a second call. Sealing everything again would need a second migration of the ledger and the provisioning, and would protect only against somebody who has both the old secret and a member's disk. The runbook says what to do then.
