"""Analysts whom the site's LDAP directory or Kerberos realm vouches for."""

import os
import subprocess
import sys
import tempfile
from pathlib import Path

import psycopg
import pytest

from harness import free_port, serving, site_certificate, wait_until
from needs import needs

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


DIRECTORY = """
include /etc/ldap/schema/core.schema
include /etc/ldap/schema/cosine.schema
modulepath /usr/lib/ldap
moduleload back_mdb
TLSCertificateFile {folder}/server.crt
TLSCertificateKeyFile {folder}/server.key
security tls=1
database mdb
suffix dc=example,dc=org
directory {folder}
"""
PEOPLE = """dn: dc=example,dc=org
objectClass: domain

dn: ou=people,dc=example,dc=org
objectClass: organizationalUnit

dn: uid=listed,ou=people,dc=example,dc=org
objectClass: account
objectClass: simpleSecurityObject
userPassword: secret
"""
SLAPD = Path("/usr/sbin/slapd")


def admit(cluster, user, method):
    cluster.run("user add", user, "--external")
    with pytest.raises(psycopg.OperationalError, match="password authentication failed"):
        cluster.connect(user=user, password="secret")
    (cluster.folder / "site").mkdir(exist_ok=True)
    (cluster.folder / "site/pg_hba.conf").write_text(f"hostssl all {user} all {method}")
    # Any change of users returns only once the gateways have caught up, their settings included.
    cluster.run("user password", user, "--external")


def forget_the_rules(cluster, user):
    (cluster.folder / "site/pg_hba.conf").unlink()
    cluster.run("user password", user, "--external")
    cluster.run("status", "--check")


@needs(SLAPD.exists(), "Debian's slapd")
def test_ldap(shared_cluster):
    folder, port = shared_cluster.folder.with_name("directory"), free_port()
    folder.mkdir()
    authority, _ = site_certificate(folder)
    settings = folder / "slapd.conf"
    settings.write_text(DIRECTORY.format(folder=folder))
    subprocess.run([SLAPD, "-Tadd", "-f", settings], input=PEOPLE, text=True, check=True)
    with serving(port, SLAPD, "-d0", "-f", settings, "-h", f"ldap://127.0.0.1:{port}"):
        rule = f'ldap ldapserver=127.0.0.1 ldapport={port} ldaptls=1 ldapprefix="uid=" '
        admit(shared_cluster, "listed", rule + 'ldapsuffix=",ou=people,dc=example,dc=org"')
        # The directory's certificate is not trusted yet.
        with pytest.raises(psycopg.OperationalError, match="LDAP authentication failed"):
            shared_cluster.connect(user="listed", password="secret")
        assert "LDAP server 127.0.0.1 fails" in shared_cluster.refusal("status", "--check")
        (shared_cluster.folder / "site/ldap.conf").write_text(f"TLS_CACERT {authority}")
        shared_cluster.run("user password", "listed", "--external")
        shared_cluster.connect(user="listed", password="secret").close()
        with pytest.raises(psycopg.OperationalError, match="LDAP authentication failed"):
            shared_cluster.connect(user="listed", password="wrong")
        shared_cluster.run("status", "--check")

        def search_as_listed(password, base="dc=example,dc=org"):
            (shared_cluster.folder / "site/pg_hba.conf").write_text(
                f"hostssl all listed all ldap ldapserver=127.0.0.1 ldapport={port} ldaptls=1 "
                'ldapbinddn="uid=listed,ou=people,dc=example,dc=org" '
                f'ldapbasedn="{base}" ldapbindpasswd={password}'
            )
            shared_cluster.run("user password", "listed", "--external")

        search_as_listed("Expired")
        refusal = shared_cluster.refusal("status", "--check")
        assert "Invalid credentials" in refusal and "Expired" not in refusal
        search_as_listed("secret", base="ou=staff,dc=example,dc=org")
        with pytest.raises(psycopg.OperationalError, match="LDAP authentication failed"):
            shared_cluster.connect(user="listed", password="secret")
        assert "No such object" in shared_cluster.refusal("status", "--check")
        search_as_listed("secret")
        shared_cluster.connect(user="listed", password="secret").close()
        shared_cluster.run("status", "--check")

        # PostgreSQL adds a second port to this server.
        (shared_cluster.folder / "site/pg_hba.conf").write_text(
            f'hostssl all listed all ldap ldapserver=127.0.0.1:{port} ldaptls=1 ldapprefix="uid=" '
            'ldapsuffix=",ou=people,dc=example,dc=org"'
        )
        shared_cluster.run("user password", "listed", "--external")
        with pytest.raises(psycopg.OperationalError, match="LDAP authentication failed"):
            shared_cluster.connect(user="listed", password="secret")
        assert f"LDAP server 127.0.0.1:{port} fails" in shared_cluster.refusal("status", "--check")
        search_as_listed("secret")
    assert "Can't contact LDAP server" in shared_cluster.refusal("status", "--check")
    forget_the_rules(shared_cluster, "listed")


def test_no_log_has_the_password_of_a_rule(make_cluster):
    cluster = make_cluster(nodes=3, disks=1)

    def logs():
        return "".join(path.read_text() for path in cluster.folder.glob("logs/*/postgres-*"))

    # Nothing listens there, which ends a login as a wrong password does.
    rule = f"ldap ldapserver=127.0.0.1 ldapport={free_port()} ldapbasedn=o=a ldapbinddn=cn=b "
    admit(cluster, "listed", rule + 'ldapbindpasswd="Hidden Hidden"')
    with pytest.raises(psycopg.OperationalError, match="LDAP authentication failed"):
        cluster.connect(user="listed", password="wrong")
    wait_until(lambda: "LDAP authentication failed" in logs())
    (cluster.folder / "site/pg_hba.conf").write_text(
        f"hostssl all listed all {rule} ldapbindpasswd=Hidden Hidden\n"
        f"hostssl all listed all {rule} ldapbindpasswd=Hidden,Hidden=\n"
        "hostssl all listed 10.0.0.1 ldapbindpasswd=Hidden\n"
        'hostssl all listed all ldap ldapurl="ldap://a/?b?c?d?e?f ldapbindpasswd=Hidden\n'
        f"hostssl all listed all {rule} ldapbindpasswd=Hidden,@Hidden\n"
        "ldapbindpasswd=Hidden\nhostssl all listed all ldapbindpasswd=Hidden\n"
    )
    wait_until(lambda: "invalid authentication method" in logs())
    assert "unrecognized authentication option name" in logs()
    assert "invalid connection type" in logs()
    assert "name=value format" in logs() and "Connection matched file" in logs()
    assert [line for line in logs().splitlines() if "Hidden" in line] == []


@pytest.fixture
def realm():
    """A running realm: its folder, its clients' variables, and a way to run its programs."""
    with tempfile.TemporaryDirectory(prefix="shellcube-test-") as name:
        folder = Path(name)
        folder.chmod(0o755)
        port = free_port()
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
        with serving(port, "krb5kdc", "-n", env=variables):
            yield folder, variables, succeeds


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
    shared_cluster.run("status", "--check")
    keytab.write_bytes(b"")
    assert "gateway.keytab has no keys" in shared_cluster.refusal("status", "--check")
    keytab.unlink()
    assert "could not open file" in shared_cluster.refusal("status", "--check")
    forget_the_rules(shared_cluster, "ticketed")
