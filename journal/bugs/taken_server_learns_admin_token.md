# A server that is taken learns the admin token

**Found by** a model tester of keys, from the code.

**How it showed.** Every command sent the token to each server that it asked, `status` included. What one server had seen opened all the others, and the settings with each new master key,
so the thief outlasted a new certificate. A first answer only added the token to the steps after a theft.

**Cause.** Servers held only the token's SHA-256, from which nothing can be checked without showing the token.

**Fix.** A token now stands for a P-256 key. Commands use it as their TLS client certificate, and `admin.sha256` has the public key's hash on a second line. The handshake binds the proof
to one connection, so a server can neither replay nor relay it. The port takes any client certificate and judges it at each call, as it already did for servers'.

Falling back on the token for older servers would undo it, since a taken one would ask for that. So the token's own prefix says whether it is ever shown. A token of 0.3.0 is still shown, which
carries a rolling upgrade; servers have seen it anyway, so the last step of the upgrade replaces it, with `rotate-keys --admin-token`.

Signing each request was the other idea. It needs clocks or nonces against replays, and a name for the server that survives tunnels. A file of its own for the public key would have been
missed by scripts that copy what the manual of 0.3.0 lists.

**What it does not gain.** Until the certificate is replaced, a taken server can speak to replicas as one of them. And a tool that shows the token in a header still gives it to that server.

**Cost.** One certificate made for each client, and one signature for each connection; not timed. Servers of 0.3.0 cannot read the longer `admin.sha256`, so a new cluster or token needs this release on all.

**Tests.** `AdminServerTest.whatACommandShowsOneServerOpensNoOther` was expected to fail, and passes; it now allows for there being no header. `neitherARefusalNorTheCertificate...` tries what a server does see,
and `AdminTokenTest.aRunningClientGoesFromATokenThatIsShown...` the change-over.
