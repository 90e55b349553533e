# The explorer waited for a gateway that was paused in the middle of a request

**Found by** a model reading [the explorer's server](../explorer.md).

**How it showed.** The view waits until it is changed or reloaded, though another gateway could answer.

**Cause.** A request checks its gateway only when it begins. A paused gateway's kernel keeps the connection alive.

**Fix.** A statement that waits checks the gateway over a second connection, every five seconds. Only silence counts, and not a quick refusal.

**Cost.** A login for each five seconds of a long statement.

**Test.** `test_a_request_starts_again_if_its_gateway_is_paused_under_it` in tests/explorer/test_server.py.
