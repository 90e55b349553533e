# Gateways and racks that fail

**Problem.** A gateway that reached no node stayed in the load balancer, and failed each statement after 10 s. Restarting two gateways in turn failed 12 statements. `init` put the whole catalog in one rack.

## A gateway that can't answer

`/health` now follows the look at the witnesses that a gateway takes four times a second. But a client with several hosts in its URL never asks `/health`.

| Option | Verdict |
|---|---|
| Close the SQL port | It takes a restart of PostgreSQL, which ends transactions that might yet finish |
| Reject in `pg_hba.conf` | libpq takes that as final, and tries no other host |
| `target_session_attrs`, with the gateway turning read-only | Each client would have to ask for it |
| Refuse logins with 57P03, on which libpq goes on | Chosen. A lone gateway admits them, since its error says more and analysts' own tables still work |

A gateway that hears the witnesses but not the holders of some slice stays in. If a slice were lost to all, they would otherwise all close, though other tables are well.

## Draining

SIGTERM drains and SIGINT doesn't, as in PostgreSQL. So systemd needs no extra step, and no host needs the administrator's key. Waiting for sessions to fall idle would never end under clients who don't pause.
So it waits only for transactions that began before, and ends every other session. A client that keeps its connection still sees that as an error, and must reconnect.

## Racks

A vital rack is a line in `status` and not a problem: with two racks there always is one, and `status --check` would never pass.
