"""A set-returning function over facts is called with its defaults, names and collation."""

import pytest

from twin_tables import add_twins, alike, outcome

JSON = "jsonb_build_array(days, code)"
CALLS = {
    "control: every argument": f"jsonb_path_query({JSON}, '$[*]', '{{}}', false)",
    "control: no collation": r"regexp_matches('é' || code, '\w', 'g')",
    "a collation": r"""regexp_matches('é' || code, '\w' COLLATE "C", 'g')""",
    "a named argument": f"jsonb_array_elements(from_json => {JSON})",
    "a list of named arguments": "unnest(ARRAY[make_interval(mins => days, days => days + 1)])",
    "a series of named ones": "generate_series(1, extract(day FROM make_date(day => days + 1, "
    "month => 9, year => 2026))::integer)",
    "default arguments": f"jsonb_path_query({JSON}, '$[*]')",
}


@pytest.fixture(scope="module")
def facts(make_module_cluster):
    return add_twins(make_module_cluster(nodes=3, disks=1))


@pytest.mark.parametrize("call", CALLS.values(), ids=CALLS)
def test_the_answer_is_postgresqls(facts, call):
    sql = f"SELECT count(*) FROM visits, {call} x"
    with facts.connect() as bystander:
        assert isinstance(alike(facts, lambda session: outcome(session, sql)), list)
        assert outcome(bystander, "SELECT 1") == [(1,)]
