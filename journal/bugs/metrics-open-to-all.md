# Anyone on the network could read the metrics

**Found by** a model reading the manual.

**How it showed.** After `init`, every process gave tables' names, counts and disks' paths to any caller.

**Cause.** The metrics port had no authentication, on ours or on etcd.

**Fix.** A caller from another machine needs TLS and a certificate of the cluster. Prometheus gets one, `monitor`, that names no role. Without one, `/health` gives only its status code, which load balancers need and which tells no more than a refused login does.

Listening only on loopback would have ended `status` and monitoring from other machines. `init` still binds every address, since a host's own name often resolves to loopback, but each port now authenticates.

**Cost.** Prometheus needs three files, and loses etcd's own metrics, since etcd can't admit a certificate to those alone.
A cluster from 0.4.0 lacks `monitor.*` until `renew`. That was tried: `status --check`, `/health` and local metrics worked meanwhile, and after `renew` the certificate worked with no restart. A start doesn't issue it, since members' hosts needn't have the authority's key, and Prometheus must be given it anyway.

**Test.** tests/cluster/test_other_machines.py.
