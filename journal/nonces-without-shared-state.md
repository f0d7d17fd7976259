# Nonces that work on every server and cannot be replayed

## Problem

A phone's nonce must stay good when its address moves, so a nonce carries its own time and MAC. Refusing a replay needs a memory of its uses, and that
memory is on one server.

## Options

Set aside by argument:

- **Uses in the store.** A write for every refresh.
- **Bind each nonce to the Call-ID, port and Contact.** Stateless, but phones change their Contact between the challenge and the answer once `rport` shows
  them their NAT, and a client that takes a new Call-ID would be challenged for ever.
- **Bind it to the service address.** Its holder then sees every use, until a takeover. But it is no longer good on every server.

Chosen: two strictnesses. The issuer remembers uses, and asks only for the same IP address. Any other server also demands the port and Call-ID that were
challenged, and for a call the same From tag and number within 32 s. A replay there can only repeat the request from the phone's own address and port.
It could still change that request's unsigned headers, such as Expires. That is digest's own weakness, and TLS is the cure.

The memory is bounded by dropping its older half. That would reopen those nonces, so everything issued before the dropped half ended becomes stale.

## Other choices

- The nonce is checked before the password. A forged source never sees its nonce, so it can neither guess nor get someone else throttled.
- Allowances of wrong passwords go from narrow to wide, and an attempt refused by a narrow one costs the wide ones nothing. A single count for each IP
  address would let one phone with an old password lock out its office.
- A test that compares challenges found a leak: an extension with forwarding and no password was offered SHA-256, as it had no MD5 hash, which told it from
  one that does not exist.
- The digest library's parser makes a 4 KB reader for each header, and was 7.7% of a server's profile under refreshes. Credentials are now read in place.
  The library still answers carriers' challenges.
