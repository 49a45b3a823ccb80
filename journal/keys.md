# Keys: who holds what, and how they change

## One certificate, and no authority left behind

A certificate for each server would name its address, so adding or moving a server would need the authority's key and a way to
hand the result over. It would buy little: every server holds the master keys, because checking a datagram must not cost a
look-up. So servers share one certificate, peers check the chain and not the address, and the authority's key is dropped. The
keys that do separate duties are kept apart: only control signs directories, only publishers sign manifests, and servers hold
just the hash of the admin token.

The certificate is P-256 because every TLS stack takes it. Its key is computed from 32 given bytes, not drawn by a generator,
so the hosts of a drill reach the same keys from one seed without talking. Their certificates differ in their signatures and
still verify each other.

## Epochs

Deriving each epoch's master key from the first would have spared distributing it, and would have made rotation useless after
a theft. Each is fresh, goes through control's log, and reaches servers over mutual TLS.

Rotation takes two steps. A server without the new key would drop every datagram from homes that had changed, so the key goes
out first, and the epoch starts only when all servers report having it.

The first version had each home change its key within a minute. That was a wrong guess, for two reasons:

- A box's core has one key for life, so it stops lending for 16 s and waits out a 12 s term. Within a minute's spread, nearly half
  of the boxes are out at once.
- An enrolment cost 25 ms of CPU, client and replicas together in one JVM, and a change of key makes the same TLS
  connection. For 14M homes in a minute that would be thousands of cores.

The operator now gives the spread, and the directory carries it. At the default six hours, 0.13% of boxes are out and control
sees 650 homes a second.

## Replacing the keys that homes know

A stolen certificate, directory key or manifest key meant a new cluster. A home that has been off for a year knows only its join file, so
whatever replaces a key has to be provable from that. These options were weighed on paper; only the last was built.

| Who signs a successor | Verdict |
|---|---|
| The key being replaced | Its thief can sign one too |
| A new offline root key | Join files already in homes do not have it |
| **The directory key and the manifest key together** | Both are in every join file, and no server or publisher holds both |

Steps travel beside the directory, not inside its signed head. They then cost nothing until there is a new one, and a home that holds a thief's
directory, with a version that nothing can outrank, still hears that its key is retired and drops it.

There are three steps: accept, use, retire. With two, a server that missed the second would be refused by the very peers that could tell it.
Sending the new secrets through the directory would have spared the operator a copy, and handed them to the thief of the old certificate.

Replacing a trust manager is not enough for TLS, since open connections and resumed sessions are never checked again. Each change makes a new
context, closes Raft's sockets and the clients' pools, and a listener checks the peer at each call. On nine local processes a whole
replacement of the certificate took 1.6 s, and a live stream lost none of the 20 segments asked for through five rotations.

Retiring a manifest key keeps every title, because origins' manifests are signed again, but not the boxes' copies. Keeping those needs either a
way to fetch a signature alone, or a list of each title's old manifests under the new key; both change the peer path, and neither is built. So
the manifest key is the one kind that is not retired by default.

## Details, as of 0.7.0

A home gets its pass as it enrols, or at its first start after an upgrade, and a new one within six hours if the directory key is replaced.
The old pass stays good for the epochs that had begun by then, unless you replace it with `--directory-key --stolen`.

After a theft, add `--stolen`, and retire early: until then the thief can exchange any home's old key. That drops every earlier key, so their receipts expire, and a directory key that was replaced before the present epoch vouches for nobody.
If a restore has lost the latest epoch, the one before it is dropped when a server or a backup brings the latest back.

Both signing keys sign each step of a replacement, so the thief of one cannot name its successor. Any server gives the steps to anyone. The certificate holds at any address, and its authority's key is discarded at once. A home can claim only a global IPv6 address or a private LAN one.
