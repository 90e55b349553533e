"""An expression of a block has one epoch, whatever it begins with."""

import pytest
import test_one_epoch as one_epoch

facts = one_epoch.facts


@pytest.mark.parametrize("name", ["chosen", "selected", "selection_size"])
def test_an_assignment_has_one_epoch_whatever_its_variable_is_named(facts, name):
    sql = (
        f"DO $$ DECLARE {name} bigint; BEGIN {name} := total() - later(); CALL note({name}); END $$"
    )
    assert one_epoch.growth_during(facts, sql) == 0


@pytest.mark.parametrize("name", ["chosen", "selected"])
def test_a_condition_has_one_epoch_whatever_its_function_is_named(facts, name):
    with facts.connect() as session:
        session.execute(f"CREATE FUNCTION {name}() RETURNS bigint STABLE RETURN total()")
    sql = f"DO $$ BEGIN IF {name}() = later() THEN CALL note(0); ELSE CALL note(1); END IF; END $$"
    assert one_epoch.growth_during(facts, sql) == 0
