# Passwords went to gateways that nobody had verified

**Found by** a model reading the manual.

**How it showed.** A server with a self-made certificate, at a gateway's address, asked for a plain password. The explorer gave it the analyst's, and `shellcube sql` the administrator's.

**Cause.** They used `sslmode=require`, which checks nothing, and the URLs of `status` had no setting at all.

**Fix.** Where the folder shows that the cluster's authority vouches for every gateway, the explorer, analysts' commands and the printed URLs use `verify-full`. Elsewhere they require SCRAM with channel binding, which sends no password and fails through a relay. The administrator's commands always do that.

**Options that lost.** `verify-full` alone would stop every site that has its own certificate, a gateway that has moved, or an explorer that can't read `credentials/`. `verify-ca` would let a node's key pass for a gateway.

**Cost.** A printed URL names a file, which other machines need too. LDAP's users need `sslrootcert`. Under channel binding an impostor still gets a proof, against which it could guess a weak password.

**Test.** tests/explorer/test_passwords.py.

**What the first fix broke.** A model testing it found that a running explorer was shut out when the gateways took up a site's certificate, and that it ignored `PGSSLROOTCERT`. With `--cluster` it now tries channel binding after the authority, so it waits twice as long if every gateway is silent.
