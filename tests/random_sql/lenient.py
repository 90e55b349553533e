"""A second spelling of each operation that can fail, which gives a stand-in value instead.

`lenient.stand_in` is 'null' or 'value', and errors of the SQLSTATE in `lenient.raise` still pass.
"""

import functools
import re

from . import rules

TYPED_HOLE = re.compile("{(" + "|".join(rules.SQL_TYPES) + "|again)}")
# These can't fail by themselves, or mean something else inside a function.
LEFT_ALONE = re.compile(r"^coalesce|THEN {T}|{bool} THEN|COLLATE|{noise}|{T}|:T}")

FUNCTION = """
CREATE FUNCTION lenient.{name}({arguments}) RETURNS {result} STABLE LANGUAGE plpgsql AS $$ BEGIN
  RETURN {body};
EXCEPTION WHEN OTHERS THEN
  IF SQLSTATE = current_setting('lenient.raise') THEN RAISE; END IF;
  RETURN CASE WHEN current_setting('lenient.stand_in') = 'value' THEN {stand_in} END;
END $$;
"""


@functools.cache
def _operations():
    """The name of the function for each type and rule."""
    found = [
        (kind, rule)
        for by_type in rules.EXPRESSIONS.values()
        for kind, choices in by_type.items()
        for rule in choices
        if not LEFT_ALONE.search(rule) and "{" not in TYPED_HOLE.sub("", rule)
    ]
    return {operation: f"f{number}" for number, operation in enumerate(dict.fromkeys(found))}


def lenient_form(rule, kind):
    """A format over the rule's filled holes, or "" if it needs none."""
    if name := _operations().get((kind, rule)):
        return f"lenient.{name}({', '.join('{}' for _ in TYPED_HOLE.findall(rule))})"
    return ""


def lenient_subquery(kind):
    """The same for a scalar subquery."""
    return f"lenient.only_{kind}(ARRAY({{}})::{rules.SQL_TYPES[kind]}[])"


def as_outer_key(key, local):
    """Marks an outer query's column as a key of grouping, in the second spelling."""
    return key._replace(lenient=f"/* key by {local.sql()} */{key.sql()}/* end */")


def with_varying_keys(statement):
    """A spelling in which those keys seem to depend on the row, or "" if it has none."""
    sql = statement.sql(lenient=True)
    sql, count = re.subn(r"/\* key by (.*?) \*/(.*?)/\* end \*/", r"lenient.first(\2, \1)", sql)
    return sql if count else ""


def definitions():
    def function(name, arguments, kind, body):
        result, stand_in = rules.SQL_TYPES[kind], rules.LITERALS[kind][0]
        return FUNCTION.format(
            name=name, arguments=", ".join(arguments), result=result, body=body, stand_in=stand_in
        )

    yield "CREATE SCHEMA lenient; SET search_path = types;"
    yield """CREATE FUNCTION lenient.first(anyelement, anycompatible) RETURNS anyelement
      IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN RETURN $1; END $$;"""
    for kind, name in rules.SQL_TYPES.items():
        yield function(f"only_{kind}", [f"{name}[]"], kind, "(SELECT unnest($1))")
    for (kind, rule), name in _operations().items():
        parts = TYPED_HOLE.split(rule)
        types = [rules.SQL_TYPES[parts[1] if hole == "again" else hole] for hole in parts[1::2]]
        parts[1::2] = [f"${number + 1}" for number in range(len(types))]
        yield function(name, types, kind, "".join(parts))
