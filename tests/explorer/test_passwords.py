"""Where a password goes, and how long it counts."""

import contextlib
import os
import shutil
import socket
import ssl
import struct
import threading
import urllib.parse

import psycopg
import pytest

from explorer.site import exploring, new_analyst
from explorer.test_server import Client
from harness import Cluster, site_certificate, wait_until


@pytest.fixture
def impostor(cluster, tmp_path):
    """An operator's folder whose first gateway asks for passwords, and what that one is told."""

    def serve():
        while True:
            try:
                plain, _ = listener.accept()
            except OSError:
                return
            with plain, contextlib.suppress(OSError):
                plain.recv(8)
                plain.sendall(b"S")
                heard.append(b"")
                with context.wrap_socket(plain, server_side=True) as client:
                    client.recv(1000)
                    client.sendall(b"R" + struct.pack("!ii", 8, 3))
                    heard.append(client.recv(1000))

    heard = []
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(*site_certificate(tmp_path))
    with socket.create_server(("127.0.0.1", 0)) as listener:
        ports = urllib.parse.urlsplit(cluster.url()).port, listener.getsockname()[1]
        settings = (cluster.folder / "cluster.toml").read_text()
        (tmp_path / "cluster.toml").write_text(settings.replace(*(f"= {p}\n" for p in ports)))
        shutil.copytree(cluster.folder / "credentials", tmp_path / "credentials")
        threading.Thread(target=serve, daemon=True).start()
        yield Cluster(tmp_path), ports[1], heard
        listener.shutdown(socket.SHUT_RDWR)


@pytest.mark.parametrize("option", ["--cluster", "--url"])
def test_the_explorer_gives_an_impostor_no_password(impostor, analyst, option):
    operator, port, heard = impostor
    place = operator.folder if option == "--cluster" else f"postgresql://127.0.0.1:{port}"
    with exploring(option, place) as address:
        Client(address).post("sign-in", analyst)
    assert heard and analyst["password"].encode() not in b"".join(heard)


@pytest.mark.parametrize("user", ["shellcube", "ana"])
def test_nor_does_the_command_or_the_printed_url(impostor, user):
    operator, _, heard = impostor
    password = (operator.folder / "credentials/password").read_text()
    environment = os.environ | {"PGPASSWORD": password}
    operator.refusal("sql", "--gateway", "gateway-0", "-U", user, "-c", "", env=environment)
    operator.status()
    with pytest.raises(psycopg.OperationalError):
        operator.connect(user=user)
    assert heard and password.encode() not in b"".join(heard)


def test_a_changed_password_ends_a_session_that_is_in_use(cluster, address):
    account, client = new_analyst(cluster), Client(address)
    client.post("sign-in", account)
    assert [client.run("SELECT 1")[0] for _ in range(2)] == [200, 200]
    cluster.run("user password", account["user"])
    assert client.run("SELECT count(*) FROM public.visits")[0] == 401


def test_a_limit_on_connections_is_not_taken_for_a_changed_password(cluster, address):
    account, client = new_analyst(cluster), Client(address)
    with cluster.connect() as session:
        session.execute(f"ALTER ROLE {account['user']} CONNECTION LIMIT 1")
    client.post("sign-in", account)
    assert client.run("SELECT 1")[0] == 200


def test_gateways_with_a_sites_certificate_are_verified_too(cluster, address, analyst):
    (site := cluster.folder / "site").mkdir(exist_ok=True)
    (staged := cluster.folder / "staged").mkdir()
    authority, _ = (path.rename(site / path.name) for path in site_certificate(staged))
    url = cluster.url().partition("?")[0]

    def signs_in(*options, **popen):
        with exploring(*options, **popen) as other:
            return Client(other).post("sign-in", analyst)[0] == 200

    wait_until(lambda: signs_in("--url", f"{url}?sslrootcert={authority}"))
    assert not signs_in("--url", cluster.url())
    assert signs_in("--url", url) and signs_in("--cluster", cluster.folder)
    cluster.status()
    assert cluster.query("SELECT 1") == [(1,)]
    cluster.run("sql", "-c", "SELECT 1")
    wait_until(lambda: signs_in("--url", cluster.url(1) + f"&sslrootcert={authority}"))
    assert (client := Client(address)).post("sign-in", analyst)[0] == 200
    assert client.post("run", {"statements": ["SELECT 1"]})[0] == 200

    # As LDAP does, this asks for the password itself.
    (site / "pg_hba.conf").write_text("hostssl all all all password")
    wait_until(lambda: not signs_in("--url", url))
    assert signs_in("--url", url, env=os.environ | {"PGSSLROOTCERT": str(authority)})
