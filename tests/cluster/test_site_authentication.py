"""Analysts whom the site's LDAP directory or Kerberos realm vouches for."""

import os
import socket
import socketserver
import subprocess
import sys
import tempfile
import threading
from pathlib import Path

import psycopg
import pytest

from harness import wait_until

KERBEROS = """
[libdefaults]
default_realm = TEST
dns_lookup_kdc = false
dns_canonicalize_hostname = false
qualify_shortname = ""
rdns = false
[realms]
TEST = {{
  kdc = 127.0.0.1:{port}
  kdc_listen = 127.0.0.1:{port}
  kdc_tcp_listen = 127.0.0.1:{port}
  database_name = {folder}/principals
  key_stash_file = {folder}/stash
}}
"""


class Directory(socketserver.BaseRequestHandler):
    """Answers one LDAP bind request, and knows one user."""

    def handle(self):
        request = self.request.recv(4096)
        result = 0 if request.endswith(b"uid=listed\x80\x06secret") else 49
        self.request.sendall(b"\x30\x0c\x02\x01\x01\x61\x07\x0a\x01%c\x04\x00\x04\x00" % result)


def admit(cluster, user, method):
    cluster.run("user add", user, "--external")
    with pytest.raises(psycopg.OperationalError, match="password authentication failed"):
        cluster.connect(user=user, password="secret")
    (cluster.folder / "site").mkdir(exist_ok=True)
    (cluster.folder / "site/pg_hba.conf").write_text(f"hostssl all {user} all {method}")
    # Any change of users returns only once the gateways have caught up, their settings included.
    cluster.run("user password", user, "--external")


def test_ldap(shared_cluster):
    with socketserver.TCPServer(("127.0.0.1", 0), Directory) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        port = server.server_address[1]
        admit(
            shared_cluster, "listed", f"ldap ldapserver=127.0.0.1 ldapport={port} ldapprefix=uid="
        )
        shared_cluster.connect(user="listed", password="secret").close()
        with pytest.raises(psycopg.OperationalError, match="LDAP authentication failed"):
            shared_cluster.connect(user="listed", password="wrong")
        server.shutdown()


@pytest.fixture
def realm():
    """A running realm: its folder, its clients' variables, and a way to run its programs."""
    with tempfile.TemporaryDirectory(prefix="shellcube-test-") as name:
        folder = Path(name)
        folder.chmod(0o755)
        with socket.create_server(("127.0.0.1", 0)) as free:
            port = free.getsockname()[1]
        settings = folder / "krb5.conf"
        settings.write_text(KERBEROS.format(port=port, folder=folder))
        variables = os.environ | {
            "KRB5_CONFIG": str(settings),
            "KRB5_KDC_PROFILE": str(settings),
            "KRB5CCNAME": str(folder / "tickets"),
            "PATH": f"{sys.prefix}/sbin:{sys.prefix}/bin",
        }

        def succeeds(*command, **options):
            done = subprocess.run(command, env=variables, capture_output=True, **options)
            return done.returncode == 0

        assert succeeds("kdb5_util", "create", "-s", "-P", "master")
        with subprocess.Popen(["krb5kdc", "-n"], env=variables) as server:
            yield folder, variables, succeeds
            server.kill()


def test_kerberos(shared_cluster, realm):
    folder, variables, succeeds = realm
    keytab = folder / "gateway.keytab"
    assert succeeds("kadmin.local", "addprinc", "-pw", "secret", "ticketed")
    assert succeeds("kadmin.local", "addprinc", "-randkey", "postgres/127.0.0.1")
    assert succeeds("kadmin.local", "ktadd", "-k", keytab, "postgres/127.0.0.1")
    keytab.chmod(0o644)
    (shared_cluster.folder / "site").mkdir(exist_ok=True)
    (shared_cluster.folder / "site/postgresql.conf").write_text(f"krb_server_keyfile = '{keytab}'")
    admit(shared_cluster, "ticketed", "gss include_realm=0 krb_realm=TEST")

    ask = ["sql", "--user", "ticketed", "-Atc", "SELECT system_user"]
    assert "GSSAPI" in shared_cluster.refusal(*ask, env=variables)
    wait_until(lambda: succeeds("kinit", "ticketed", input=b"secret\n"))
    assert shared_cluster.run(*ask, env=variables).stdout == "gss:ticketed@TEST\n"
