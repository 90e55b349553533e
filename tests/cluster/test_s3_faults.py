"""Whatever a store replies, a command acts on all the objects, each of one version, or on none."""

import itertools
import re
from email.utils import formatdate

import pytest
import test_misread_files as misread

from faulty_store import error, faulty_store, listing

table, file = misread.table, misread.file

NO_LISTINGS = {
    "blank": (200, "", {}),
    "a proxy's page": (200, "<html><body>Please sign in</body></html>", {}),
    "no token": listing("", ""),
    "the same token": listing("", 3),
}


@pytest.fixture
def store():
    with faulty_store() as started:
        yield started


def facts(*ids):
    return "id,city\n" + "".join(f"{id},a\n" for id in ids)


def ids_in(t):
    return [id for (id,) in t.cluster.query(f"SELECT id FROM {t.name} ORDER BY 1")]


def load(t, store, key):
    words = "--table", t.name, "--batch", key, f"s3://lake/{key}"
    return t.cluster.run("load", *words, env=store.environment, check=False, timeout=60)


@pytest.mark.parametrize("reply", NO_LISTINGS)
def test_only_a_complete_listing_is_loaded(table, store, reply):
    store.objects = {f"v/{n}.csv": facts(n) for n in range(8)}
    store.fault = lambda request: "continuation-token" in request.query and NO_LISTINGS[reply]
    t = table()
    assert "no complete listing" in load(t, store, "v/").stderr
    assert ids_in(t) == []
    once = [NO_LISTINGS[reply]]
    store.fault = lambda request: "continuation-token" in request.query and once and once.pop()
    load(t, store, "v/")
    assert ids_in(t) == list(range(8))


def test_an_empty_page_hides_no_folder(table, store):
    store.objects = {f"{at}/0{n}": None for n in range(7) for at in ("d/_delta_log", "plain")}
    store.objects |= {"d/_delta_log/9.json": "{}", "d/p/a.csv": facts(1), "plain/a.csv": facts(2)}
    t = table()
    assert "Delta Lake" in load(t, store, "d/p").stderr
    load(t, store, "plain")
    assert ids_in(t) == [2]


def test_only_a_lack_of_rights_excuses_the_search_for_a_log(table, store):
    def fail_with(reply):
        store.fault = lambda request: "_delta_log" in request.path and reply
        return load(t, store, "d/a.csv").stderr

    store.objects, t = {"d/a.csv": facts(1)}, table()
    assert "error" in fail_with(error(400, "Unwell")) and ids_in(t) == []
    assert "error" in fail_with(error(403, "ExpiredToken")) and ids_in(t) == []
    assert "Could not look" in fail_with(error(403, "AccessDenied")) and ids_in(t) == [1]


def test_an_object_never_stands_for_the_folder_of_its_name(table, store):
    store.objects = {"v": facts(9), "v/a.csv": facts(1), "marked": "", "marked/a.csv": facts(2)}
    t = table()
    assert "both an object and a folder" in load(t, store, "v").stderr
    assert "no file in a folder could" in load(t, store, "v//a.csv").stderr
    load(t, store, "v/")
    load(t, store, "marked")
    assert ids_in(t) == [1, 2]


def test_a_page_that_wrongly_passes_for_the_last_loses_no_object(table, store):
    def end_early(request):
        if request.query.get("max-keys") == "1":  # A deleted key has used it up.
            return listing("", None)
        return not request.key and listing(
            "".join(re.findall("<Contents>.*</Contents>", request.page()[1])), None
        )

    store.objects = {f"d/{i}.csv": facts(i) if i % 4 else None for i in range(8)}
    store.objects |= {"e/_delta_log/0.json": None, "e/_delta_log/1.json": "{}", "e/a.csv": facts(9)}
    store.fault, t = end_early, table()
    assert "Delta" in load(t, store, "e/a.csv").stderr
    load(t, store, "d")
    assert ids_in(t) == [1, 2, 3, 5, 6, 7]


def count_deleted_keys(request):
    """As SeaweedFS does, which calls a page the last if they have used it up."""
    if "versions" in request.query:
        return request.page_of_versions()
    return not request.key and "<Key>" not in request.page()[1] and listing("", None)


def test_a_page_of_deleted_keys_hides_no_object(table, store):
    store.objects = {f"{at}/1{n}": None for n in range(8) for at in ("d", "e/_delta_log", "f")}
    store.objects |= {"d/0.csv": facts(1), "d/2.csv": facts(2), "f/2.csv": facts(3)}
    store.objects |= {"e/_delta_log/2.json": "{}", "e/a.csv": facts(9)}
    store.fault, t = count_deleted_keys, table()
    load(t, store, "d")
    load(t, store, "f")
    assert ids_in(t) == [1, 2, 3]
    assert "Delta" in load(t, store, "e/a.csv").stderr


@pytest.mark.parametrize(
    ("status", "code"),
    [(400, "ExpiredToken"), (403, "InvalidAccessKeyId"), (404, "NoSuchBucket"), (400, "Unwell")],
)
def test_a_failure_to_list_versions_is_no_lack_of_them(table, store, status, code):
    def fail_versions(request):
        return ("versions" in request.query and error(status, code)) or count_deleted_keys(request)

    store.objects = {f"d/1{n}": None for n in range(8)} | {"d/0.csv": facts(1), "d/2.csv": facts(2)}
    store.fault = fail_versions
    assert code in load(t := table(), store, "d/").stderr
    assert ids_in(t) == []


def test_a_deleted_marker_of_a_jobs_folder_refuses_nothing(table, store):
    def keep_the_folder(request):
        if "versions" in request.query:
            return request.page_of_versions()
        entries = (f"<Contents><Key>{key}</Key></Contents>" for key in store.objects)
        is_listing = request.query.get("prefix") == "v/"
        return (request.key == "v/_temporary/" and (200, "", {})) or (
            is_listing and listing("".join(entries), None)
        )

    store.objects, store.fault = {"v/_temporary/": None, "v/a.csv": facts(1)}, keep_the_folder
    load(t := table(), store, "v/")
    assert ids_in(t) == [1]


def test_folders_that_are_walked_out_of_order_hide_no_object(table, store):
    def walk_by_folders(request):
        """As SeaweedFS does, which takes a/ before a.b/."""
        if "versions" in request.query:
            return request.page_of_versions(order=lambda key: key.split("/"))
        return count_deleted_keys(request)

    store.objects = {f"v/a/{n}.csv": facts(n) for n in range(4)}
    store.objects |= {f"v/a.b/c/{n}.csv": None for n in range(3)} | {"v/a.b/c/4.csv": facts(4)}
    store.fault = walk_by_folders
    load(t := table(), store, "v/")
    assert ids_in(t) == [0, 1, 2, 3, 4]


def test_a_deleted_object_whose_version_passes_for_the_latest_is_left_out(table, store):
    def call_all_latest(request):
        if "versions" not in request.query:
            entries = (f"<Contents><Key>{key}</Key></Contents>" for key in store.objects)
            return request.query.get("prefix") == "v/" and listing("".join(entries), None)
        status, body, headers = request.page_of_versions()
        return status, body.replace("<IsLatest>false", "<IsLatest>true"), headers

    store.objects, store.fault = {"v/1.csv": facts(1), "v/2.csv": None}, call_all_latest
    load(t := table(), store, "v/")
    assert ids_in(t) == [1]


@pytest.mark.parametrize("reply", [*NO_LISTINGS.values(), error(403, "AccessDenied")])
def test_a_listing_of_versions_must_be_complete(table, store, reply):
    store.objects = {f"v/{n}.csv": facts(n) for n in range(8)}
    store.fault = lambda asked: "key-marker" in asked.query and reply or count_deleted_keys(asked)
    assert "cannot read s3://lake/v/" in load(t := table(), store, "v/").stderr
    assert ids_in(t) == []


@pytest.mark.parametrize(
    "reply",
    [
        error(403, "AccessDenied"),
        error(501, "NotImplemented"),
        error(400, "InvalidArgument"),
        (405, "", {}),
    ],
)
def test_a_store_need_not_list_versions(table, store, reply):
    store.objects = {"v/a.csv": facts(1)}
    store.fault = lambda request: "versions" in request.query and reply
    assert "note" not in load(t := table(), store, "v").stderr
    assert ids_in(t) == [1]


def test_a_folders_marker_may_have_bytes(table, store):
    store.objects = {"v/": "placeholder", "v/a.csv": facts(1), "v/w/": "x", "v/w/b.csv": facts(2)}
    load(t := table(), store, "v")
    assert ids_in(t) == [1, 2]


def test_a_busy_store_is_asked_again_for_a_short_object(table, store):
    store.objects, once, t = {"a.csv": facts(1)}, [error(503, "SlowDown")], table()
    store.fault = lambda request: "Range" in request.headers and once and once.pop()
    load(t, store, "a.csv")
    assert ids_in(t) == [1]


@pytest.mark.parametrize("command", ["withdraw", "infer"])
def test_a_list_that_is_replaced_as_it_is_read_is_refused(table, file, store, command):
    t = table()
    t.load(file(facts(100, 1002, 100871)))
    store.objects = {"left.csv": "id\n1002\n1003\n"}
    later = {"left.csv": "id\n100234\n100871\n1002\n1003\n"}
    store.fault = lambda request: "Range" in request.headers and store.objects.update(later)
    words = ["--table", t.name, "--only", "--file"] if command == "withdraw" else []
    said = t.cluster.refusal(command, *words, "s3://lake/left.csv", env=store.environment)
    assert "changed while it was read" in said
    assert ids_in(t) == [100, 1002, 100871]


@pytest.mark.parametrize("tag", [{}, {"ETag": f'"{"0" * 32}-1"'}], ids=["digest", "constant"])
def test_a_later_time_is_no_change_if_the_digest_is_the_same(table, store, tag):
    times = itertools.count()

    def write_again(request):
        status, body, headers = request.answer()
        return status, body, headers | tag | {"Last-Modified": formatdate(next(times), usegmt=True)}

    store.objects, store.fault = {"a.csv": facts(1)}, write_again
    assert ("changed while" in load(t := table(), store, "a.csv").stderr) == bool(tag)
    assert ids_in(t) == ([] if tag else [1])


def test_a_reply_that_is_not_the_object_withdraws_nobody(table, file, store):
    t = table()
    t.load(file(facts(10, 1002)))
    store.objects = {"left.csv": "1002\n"}
    store.fault = lambda request: "Range" in request.headers and (200, "10\n\n\n\n", {})
    words = "--table", t.name, "--only", "--file", "s3://lake/left.csv"
    assert "other bytes" in t.cluster.refusal("withdraw", *words, env=store.environment)
    assert ids_in(t) == [10, 1002]
