"""The explorer's server, without a browser."""

import contextlib
import http.client
import json
import os
import re
import ssl
import urllib.parse
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from explorer.site import exploring, is_sleeping, new_analyst
from harness import children_of, site_certificate, wait_until


class Client:
    def __init__(self, address, authority=None):
        self.host = urllib.parse.urlsplit(address).netloc
        self.authority = authority
        self.cookie = ""

    def send(self, call, body, headers=()):
        if self.authority:
            context = ssl.create_default_context(cafile=self.authority)
            connection = http.client.HTTPSConnection(self.host, context=context)
        else:
            connection = http.client.HTTPConnection(self.host, timeout=90)
        usual = {"Content-Type": "application/json", "Cookie": self.cookie.partition(";")[0]}
        connection.request("POST", f"/api/{call}", json.dumps(body), usual | dict(headers))
        return connection

    def post(self, call, body, headers=()):
        with self.send(call, body, headers).getresponse() as response:
            if call == "sign-in":
                self.cookie = response.getheader("Set-Cookie", "")
            return response.status, json.load(response)

    def run(self, *statements, headers=()):
        return self.post("run", {"statements": statements}, headers)


@pytest.fixture
def client(address, analyst):
    client = Client(address)
    assert client.post("sign-in", analyst) == (200, {})
    return client


def test_a_session_is_its_analysts_until_it_is_signed_out(client, address, analyst):
    assert client.run("SELECT session_user, NULL")[1]["results"] == [[[analyst["user"], None]]]
    assert {"HttpOnly", "SameSite=Strict"} <= set(client.cookie.split("; "))
    assert Client(address).run("SELECT 1")[0] == 401
    client.post("sign-out", {})
    assert client.run("SELECT 1")[0] == 401


@pytest.mark.parametrize(
    "headers",
    [
        {"Origin": "http://127.0.0.1:1"},
        {"Origin": "null"},
        {"Sec-Fetch-Site": "same-site"},
        {"Content-Type": "text/plain"},
        {"Host": "rebound.example", "Origin": "http://rebound.example"},
    ],
)
def test_requests_from_other_sites_are_refused(client, analyst, headers):
    assert client.run("SELECT 1", headers=headers)[0] == 403
    assert client.post("sign-in", analyst, headers)[0] == 403


def test_the_servers_own_credentials_admit_nobody(cluster, analyst, tmp_path):
    password = urllib.parse.urlsplit(cluster.url()).password
    passwords = tmp_path / "passwords"
    passwords.write_text(f"*:*:*:shellcube:{password}\n")
    passwords.chmod(0o600)
    environment = os.environ | {"PGPASSWORD": password, "PGPASSFILE": str(passwords)}
    with exploring("--url", cluster.url(), env=environment) as address:
        client = Client(address)
        for guess in ("", "\0", "wrong", "' password='"):
            assert client.post("sign-in", {"user": "shellcube", "password": guess})[0] == 401
        client.post("sign-in", analyst)
        assert client.run("SELECT session_user")[1]["results"] == [[[analyst["user"]]]]


@pytest.mark.parametrize(
    ("statement", "sqlstate"),
    [
        (7, "22023"),
        ("SELECT 1\0 WHERE false", "22023"),
        ("SELECT 1; SELECT 2", "42601"),
        ("CREATE TABLE made ()", "25006"),
        ("COPY (SELECT 1) TO STDOUT", "0A000"),
        ("SELECT repeat('x', 10000) FROM generate_series(1, 8000)", "54000"),
    ],
)
def test_a_bad_statement_is_refused_and_the_session_goes_on(client, statement, sqlstate):
    status, failure = client.run(statement)
    assert (status, failure["sqlstate"]) == (400, sqlstate)
    assert client.run("SELECT count(*) FROM public.visits")[1]["results"] == [[["40000"]]]


def test_what_is_too_large_is_refused_before_it_is_held(cluster, analyst):
    others = set(children_of(os.getpid()))
    with exploring("--cluster", cluster.folder) as address:
        (server,) = set(children_of(os.getpid())) - others
        client = Client(address)
        assert client.post("sign-in", [[]] * 900_000)[1]["sqlstate"] == "54000"
        client.post("sign-in", analyst)
        for size, rows in (1_000_000, 1000), (300_000_000, 1):
            failure = client.run(f"SELECT repeat('x', {size}) FROM generate_series(1, {rows})")[1]
            assert failure["sqlstate"] == "54000"
        status = Path(f"/proc/{server}/status").read_text()
    assert int(re.search(r"VmHWM:\s*(\d+) kB", status)[1]) < 800_000


def test_tls_is_needed_beyond_loopback(cluster, analyst, tmp_path):
    # The name can never be looked up, so nothing would listen even if it were let through.
    assert "--certificate" in cluster.refusal("explore", "--listen", "no..name:0")
    certificate, key = site_certificate(tmp_path)
    assert "its key" in cluster.refusal("explore", "--certificate", key, "--key", certificate)
    with exploring("--cluster", cluster.folder, "--certificate", certificate, "--key", key) as at:
        client = Client(at, authority=certificate)
        client.post("sign-in", analyst)
        assert client.cookie.startswith("__Host-") and client.cookie.endswith("; Secure")
        assert client.run("SELECT 1 FROM pg_sleep(0.1)")[1]["results"] == [[["1"]]]

        connection = client.send("run", {"statements": ["SELECT pg_sleep(500)"]})
        wait_until(lambda: is_sleeping(cluster))
        connection.sock.setblocking(False)
        with contextlib.suppress(ssl.SSLWantReadError):
            connection.sock.recv()  # Takes any tickets that the server has sent.
        with contextlib.suppress(ssl.SSLWantReadError):
            connection.sock.unwrap()  # Says farewell, as some browsers do.
        connection.close()
        wait_until(lambda: not is_sleeping(cluster))


def test_a_port_that_is_taken_is_refused(cluster, client):
    assert "cannot listen" in cluster.refusal("explore", "--listen", client.host)


def test_requests_and_sign_ins_go_round_a_paused_gateway(client, cluster, address, analyst):
    cluster.pause("gateway-0")
    try:
        assert client.run("SELECT count(*) FROM public.visits")[1]["results"] == [[["40000"]]]
        assert Client(address).post("sign-in", analyst) == (200, {})
    finally:
        cluster.resume("gateway-0")


def test_analysts_at_once_each_get_their_own_answers(cluster, address, analyst):
    def ask(number):
        reply = clients[number % 2].run(f"SELECT session_user, {number}")[1]
        assert reply["results"] == [[[accounts[number % 2]["user"], str(number)]]]

    accounts = [analyst, new_analyst(cluster)]
    clients = [Client(address), Client(address)]
    for client, account in zip(clients, accounts, strict=True):
        client.post("sign-in", account)
    with ThreadPoolExecutor(12) as pool:
        list(pool.map(ask, range(200)))


def test_a_seventeenth_sign_in_ends_the_oldest_session(address, cluster):
    account = new_analyst(cluster)
    clients = [Client(address) for _ in range(17)]
    for client in clients:
        client.post("sign-in", account)
    assert [client.run("SELECT 1")[0] for client in clients] == [401] + [200] * 16


def test_a_request_starts_again_if_its_gateway_is_paused_under_it(client, cluster):
    with cluster.connect() as holder, ThreadPoolExecutor() as pool:
        holder.execute("SELECT pg_advisory_lock(1)")
        answer = pool.submit(
            client.run, "SELECT pg_advisory_xact_lock(1)", "SELECT count(*) FROM public.visits"
        )
        wait_until(lambda: holder.execute("SELECT FROM pg_locks WHERE NOT granted").fetchall())
        cluster.pause("gateway-0")
        try:
            holder.close()
            assert answer.result(timeout=20)[1]["results"] == [[[""]], [["40000"]]]
        finally:
            cluster.resume("gateway-0")


def test_a_request_starts_again_if_its_gateway_dies_under_it(client, cluster):
    with cluster.connect() as holder, ThreadPoolExecutor() as pool:
        holder.execute("SELECT pg_advisory_lock(1)")
        answer = pool.submit(
            client.run, "SELECT count(*) FROM public.visits", "SELECT pg_advisory_xact_lock(1)"
        )
        wait_until(lambda: holder.execute("SELECT FROM pg_locks WHERE NOT granted").fetchall())
        cluster.kill("gateway-0")
        holder.close()
        assert answer.result()[1]["results"] == [[["40000"]], [[""]]]
    cluster.up()
