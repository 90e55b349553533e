"""Backups go to a real S3 server, and with a key nothing in them can be read or altered."""

import os
import secrets
import shutil
import time

import pytest
from pyarrow.fs import FileSelector

from backed_up import drop, load, people
from needs import needs
from object_store import BUCKET, object_store
from points import point
from store_proxy import store_proxy

pytestmark = needs(shutil.which("weed"), "SeaweedFS")

SCHEMA = (
    'table = "rare_diagnoses"\nentity = "id text"\nmeasures = ["n integer"]\n'
    '[dimensions]\nillness = ["illness text"]\n'
)
SECRETS = [
    b"rare_diagnoses",
    b"illness",
    b"porphyria",
    b"first_batch",
    b"ingrid",
    b"SCRAM",
    b"SCRUN",
]
LEAST_SILENCE = 3  # Seconds before a node that does not answer can be given up.
TOTALS = "SELECT illness, count(DISTINCT id), sum(n) FROM rare_diagnoses GROUP BY 1"


@pytest.fixture(scope="module")
def store(tmp_path_factory):
    with object_store(tmp_path_factory.mktemp("store")) as started:
        yield started


@pytest.fixture(scope="module")
def source(store, make_module_cluster):
    cluster = make_module_cluster(nodes=5, disks=1)
    cluster.create(SCHEMA)
    facts = cluster.folder / "facts.csv"
    facts.write_text("id,illness,n\n" + "".join(f"p{n},porphyria,{n}\n" for n in range(300)))
    cluster.load("rare_diagnoses", "first_batch", facts)
    cluster.run("user add", "ingrid")
    return cluster


@pytest.fixture(scope="module")
def spare(store, make_module_cluster):
    return make_module_cluster(nodes=5, disks=1)


def tables(cluster):
    return [table["name"] for table in cluster.status()["tables"]]


@pytest.fixture
def target(spare):
    yield spare
    drop(spare, *tables(spare))


@pytest.fixture
def proxy(store):
    with store_proxy() as started:
        yield started


class Place:
    """A prefix of the bucket, and a key."""

    def __init__(self, store, folder):
        self.store, self.prefix = store, secrets.token_hex(4) + "/a b+é"
        self.url, self.key = f"s3://{BUCKET}/{self.prefix}", folder / "key"
        self.key.write_text(secrets.token_hex(32) + "\n")
        self.backup = "backup", "--to", self.url, "--key-file", self.key
        self.restore = "restore", "--from", self.url, "--key-file", self.key, "--rights", "backup"

    def objects(self):
        top = f"{BUCKET}/{self.prefix}"
        found = self.store.files.get_file_info(FileSelector(top, True, recursive=True))
        return {
            one.path.removeprefix(top + "/"): self.store.files.open_input_file(one.path).read()
            for one in found
            if one.is_file
        }

    def put(self, name, content):
        self.store.put(f"{self.prefix}/{name}", content)


@pytest.fixture
def place(store, tmp_path):
    return Place(store, tmp_path)


def test_nodes_carry_each_file_once_and_nothing_is_readable(source, target, place, proxy, tmp_path):
    source.run("backup", "--to", tmp_path / "plain")
    plain = {path.name: path.read_bytes() for path in tmp_path.glob("plain/*/*")}
    assert all(word in b"".join(plain.values()) for word in SECRETS)

    def carry(method, cluster, command):
        """Nodes move each file just once, unless there was time to give one of them up."""
        first, began = len(proxy.seen), time.monotonic()
        done = cluster.run(*command)
        was_quick = time.monotonic() - began < LEAST_SILENCE
        moves = [seen for seen in proxy.seen[first:] if seen.is_of_file]
        assert {(seen.method, seen.is_from_node) for seen in moves} == {(method, True)}
        assert len(set(moves)) == len(plain) - 1
        assert len(moves) == len(set(moves)) or not was_quick
        return done

    assert carry("PUT", source, place.backup).stderr == ""
    objects = place.objects()
    assert not [word for word in SECRETS if word in b"".join(objects.values())]
    files = [name.removeprefix("files/") for name in objects if name.startswith("files/")]
    assert len(files) == len(plain) - 1 and not plain.keys() & files

    assert "copied 0 of" in carry("GET", source, place.backup).stdout
    carry("GET", target, place.restore)
    assert target.query(TOTALS) == [("porphyria", 300, 44850)]
    assert target.run("user list").stdout == source.run("user list").stdout
    target.wait_until_healthy()
    moves = [seen for seen in proxy.seen if seen.is_of_file]
    assert all(seen.is_from_node for seen in moves)
    assert len(set(moves)) == 2 * len(files) and len(moves) < 4 * len(files)


def test_an_encrypted_folder_and_a_bucket_are_copies_of_each_other(source, target, place, tmp_path):
    folder = tmp_path / "folder"
    source.run("backup", "--to", folder, "--key-file", place.key)
    for path in folder.glob("*/*"):
        assert not [word for word in SECRETS if word in path.read_bytes()]
        place.put(path.relative_to(folder), path.read_bytes())
    place.key.write_text(place.key.read_text().strip())
    target.run(*place.restore)
    assert target.query(TOTALS) == source.query(TOTALS)


def test_a_wrong_key_changes_nothing(source, target, place, tmp_path):
    source.run(*place.backup)
    source.run("backup", "--to", tmp_path / "plain")
    before = place.objects()
    (tmp_path / "other").write_text(secrets.token_hex(32))
    (tmp_path / "short").write_text("hunter2\n")
    for options, why in [
        ((place.url,), "is encrypted. Give its key with --key-file"),
        ((place.url, "--key-file", tmp_path / "other"), "was encrypted with another key"),
        ((place.url, "--key-file", tmp_path / "short"), "is shorter than 32 bytes"),
        ((place.url, "--key-file", tmp_path / "absent"), "No such file"),
        ((tmp_path / "plain", "--key-file", place.key), "is not encrypted"),
    ]:
        assert why in source.refusal("backup", "--keep", 1, "--to", *options)
        assert why in target.refusal("restore", "--from", *options)
    assert "inside the" in source.refusal("backup", "--to", tmp_path, "--key-file", place.key)
    assert (place.objects(), tables(target)) == (before, [])
    assert "holds no finished backup" in target.refusal("restore", "--from", place.url + "/else")
    assert "status 404" in target.refusal("restore", "--from", "s3://nosuchbucket/x")


def test_a_cut_or_altered_object_is_named_and_mended(source, target, place):
    source.run(*place.backup)
    sound = place.objects()
    [manifest], files = ([n for n in sound if n.startswith(kind)] for kind in ("epochs", "files"))
    for name in manifest, files[0]:
        whole, middle = sound[name], len(sound[name]) // 2
        flipped = whole[:middle] + bytes([whole[middle] ^ 1]) + whole[middle + 1 :]
        for spoilt in whole[:-1], whole[:20], flipped, whole + b"\0", sound[files[1]]:
            place.put(name, spoilt)
            assert f"{place.url}/{name} is damaged" in target.refusal(*place.restore)
        if name == manifest:
            place.put(name, whole)
    assert tables(target) == []
    assert "copied 1 of" in source.run(*place.backup).stdout
    target.run(*place.restore)
    assert target.query(TOTALS) == source.query(TOTALS)


def test_a_throttled_store_is_waited_for_and_then_named(source, target, place, proxy):
    proxy.fault = lambda seen: seen.is_of_file
    told = source.refusal(*place.backup)
    assert "status 503" in told and "throttling" in told
    assert list(place.objects()) == ["shellcube-claims"]

    proxy.fault = lambda seen: proxy.seen.count(seen) % 2
    source.run(*place.backup)
    proxy.fault = lambda seen: seen.is_of_file
    assert "throttling" in target.refusal(*place.restore)
    assert tables(target) == []
    proxy.fault = lambda seen: proxy.seen.count(seen) % 2
    target.run(*place.restore)
    assert target.query(TOTALS) == source.query(TOTALS)


def test_the_command_carries_what_nodes_cannot(source, target, place, proxy):
    proxy.fault = lambda seen: seen.is_from_node and "hang up"
    for told in source.run(*place.backup).stderr, target.run(*place.restore).stderr:
        assert "no answer from the store" in told and "Signature" not in told
    assert target.query(TOTALS) == source.query(TOTALS)


def test_nodes_trust_the_certificates_that_the_command_does(store, source, place):
    secure = os.environ | {"AWS_ENDPOINT_URL": store.secure_url}
    trusting = secure | {"AWS_CA_BUNDLE": str(store.certificate)}
    assert source.run(*place.backup, env=trusting).stderr == ""


def test_two_nodes_die_with_files_in_their_hands(source, target, place):
    for cluster, command, name in [
        (source, place.backup, "backup.on_node"),
        (target, place.restore, "restore.on_node"),
    ]:
        victims = {node["pid"] for node in cluster.status()["nodes"][1:3]}
        with point(name, when=victims.__contains__) as carrying:
            running = cluster.spawn(*command)
            while victims - {held.pid for held in carrying.all}:
                carrying.reached()
            cluster.kill("node-1", "node-2")
        assert running.wait() == 0, running.communicate()
        running.communicate()
        assert cluster.query(TOTALS) == [("porphyria", 300, 44850)]
        cluster.up()
        cluster.wait_until_healthy()


def test_backups_take_turns_outlive_a_kill_and_keep_only_the_last(make_cluster, target, place):
    cluster = make_cluster(nodes=3, disks=1)
    plain = "backup", "--to", place.url, "--keep", 1
    load(cluster, "visits", "one", 1, 2)
    cluster.run(*plain)
    load(cluster, "labs", "one", 3)
    with point("backup.copied") as copied:
        first = cluster.spawn(*plain)
        held = copied.reached(first.pid)
        drop(cluster, "labs")
        epoch = load(cluster, "visits", "two", 4)
        second = cluster.spawn(*plain)
        with pytest.raises(AssertionError, match="nothing reached"):
            copied.reached(timeout=1)
        held.kill()
    assert second.wait() == 0, second.communicate()
    files = int(second.communicate()[0].split(" of ")[1].split()[0])
    first.communicate()
    names = sorted(place.objects())
    assert (names[0], len(names)) == (f"epochs/{epoch}", 1 + files)

    # Another server may have a bucket of that name.
    elsewhere = os.environ | {"AWS_ENDPOINT_URL": place.store.secure_url}
    withdraw = "withdraw", "--table", "visits", 2
    assert "was not told of the withdrawal" in cluster.refusal(*withdraw, env=elsewhere)
    assert "not told" not in cluster.run(*withdraw).stderr
    target.run("restore", "--from", place.url, "--rights", "backup")
    assert people(target, "visits") == [1, 4]
