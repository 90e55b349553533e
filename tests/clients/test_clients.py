"""Real clients, driven as their users drive them, get what an ordinary table gives them.

Streaming is held to a few rows, so a statement that isn't pushed down fails. R, JDBC and Superset
are tested where they are installed: see docs/internals/testing.md.
"""

import os
import shutil
import subprocess
from pathlib import Path

import pandas as pd
import pytest
import sqlalchemy as sa
from psycopg.conninfo import conninfo_to_dict

import sql_table
from needs import needs

HERE = Path(__file__).parent
JDBC_DRIVER = Path(os.environ.get("JDBC_DRIVER", "/usr/share/java/postgresql.jar"))
SUPERSET_PYTHON = os.environ.get("SUPERSET_PYTHON")


@pytest.fixture(scope="module")
def facts(make_module_cluster):
    cluster = sql_table.fill(make_module_cluster(nodes=3, disks=1))
    with cluster.connect() as connection:
        connection.execute("ALTER ROLE CURRENT_USER SET shellcube.max_streamed_rows = 20")
    return cluster


def environment_for(facts, **overrides):
    parts = conninfo_to_dict(facts.url(), **overrides)
    parts["database"] = parts.pop("dbname")
    return os.environ | {f"PG{name.upper()}": value for name, value in parts.items()}


def assert_prints_the_same(facts, command_for, **environment):
    environment |= environment_for(facts)
    printed = []
    for schema in ("public", "plain"):
        done = subprocess.run(command_for(schema), env=environment, capture_output=True, text=True)
        assert done.returncode == 0, done.stderr[-3000:]
        printed.append(done.stdout.splitlines())
    assert printed[0] == printed[1]
    assert len(printed[0]) > 20


def test_psql_describes_the_table_and_copies_an_answer_out(facts, tmp_path):
    assert "visits" in facts.run("sql", "-c", r"\d").stdout
    described = facts.run("sql", "-c", r"\d visits").stdout
    assert all(column in described for column in [*sql_table.COLUMNS, "numeric(12,2)"])
    for schema in ("public", "plain"):
        query = f"SELECT region, day, avg(cost) FROM {schema}.visits GROUP BY 1, 2 ORDER BY 1, 2"
        facts.run("sql", "-c", rf"\copy ({query}) TO '{tmp_path / schema}' CSV HEADER")
    assert (tmp_path / "public").read_text() == (tmp_path / "plain").read_text()


def test_pandas_reads_a_reflected_sqlalchemy_query(facts):
    engine = sa.create_engine(facts.url().replace("postgresql:", "postgresql+psycopg:"))
    assert "visits" in sa.inspect(engine).get_foreign_table_names()
    frames = []
    for schema in ("public", "plain"):
        visits = sa.Table("visits", sa.MetaData(), schema=schema, autoload_with=engine)
        earlier = visits.alias()
        year = sa.extract("year", visits.c.day)
        query = (
            sa.select(visits.c.region, year, sa.func.count(visits.c.pid.distinct()))
            .add_columns(sa.func.avg(visits.c.cost).filter(visits.c.smoker))
            .where(visits.c.pid.in_(sa.select(earlier.c.pid).where(earlier.c.dx.like("A%"))))
            .where(visits.c.age.between(20, 70), visits.c.dose.in_(["1", "10"]))
            .group_by(sa.func.rollup(visits.c.region, year))
            .order_by(visits.c.region, year, sa.func.count())
        )
        frames.append(pd.read_sql(query, engine))
    engine.dispose()
    pd.testing.assert_frame_equal(*frames)
    assert len(frames[0]) > 20


def test_pandas_reads_a_table_by_its_name(facts):
    url = facts.url().replace("postgresql:", "postgresql+psycopg:")
    engine = sa.create_engine(url, connect_args={"options": "-c shellcube.max_streamed_rows=-1"})
    assert sa.inspect(engine).get_table_names() == ["visits"]
    assert "visits" not in sa.inspect(engine).get_view_names()
    frames = [
        pd.read_sql_table("visits", engine, schema).sort_values(
            sql_table.COLUMNS, ignore_index=True
        )
        for schema in (None, "plain")
    ]
    engine.dispose()
    pd.testing.assert_frame_equal(*frames)
    assert len(frames[0]) == 3000


def test_sqlalchemy_binds_the_rank_of_a_first_visit(facts):
    engine = sa.create_engine(facts.url().replace("postgresql:", "postgresql+psycopg:"))
    answers = []
    with engine.connect() as connection:
        for schema in ("public", "plain"):
            visits = sa.Table("visits", sa.MetaData(), schema=schema, autoload_with=connection)
            order = (visits.c.day, visits.c.dx)
            place = sa.func.row_number().over(partition_by=visits.c.pid, order_by=order)
            ranked = sa.select(visits.c.dx, place.label("place")).subquery()
            query = sa.select(ranked.c.dx, sa.func.count()).where(ranked.c.place == 1)
            # The driver prepares it from the fifth run, and PostgreSQL then tries a generic plan.
            for _ in range(12):
                answers.append(set(connection.execute(query.group_by(ranked.c.dx))))
    engine.dispose()
    assert all(answer == answers[-1] for answer in answers) and len(answers[0]) > 20


def has_dbplyr():
    command = ["Rscript", "-e", "library(dbplyr)"]
    return shutil.which("Rscript") and subprocess.run(command, capture_output=True).returncode == 0


@needs(has_dbplyr(), "R with dbplyr")
def test_dbplyr(facts):
    assert_prints_the_same(facts, lambda schema: ["Rscript", HERE / "analysis.R", schema])


@needs(has_dbplyr(), "R with dbplyr")
def test_r_finds_the_table_and_uploads_a_code_list(facts):
    password = facts.run("user add", "ana").stdout.strip()
    facts.run("grant", "--user", "ana", "--table", "visits")
    command = ["Rscript", HERE / "tables.R", *sql_table.COLUMNS]
    for user in ({"user": "ana", "password": password}, {}):
        subprocess.run(command, env=environment_for(facts, **user), check=True)


@needs(JDBC_DRIVER.exists() and shutil.which("java"), "Java and the JDBC driver")
def test_jdbc(facts):
    java = ["java", "-cp", JDBC_DRIVER, HERE / "Report.java"]
    assert_prints_the_same(facts, lambda schema: [*java, schema])


@needs(SUPERSET_PYTHON, "Superset, named by SUPERSET_PYTHON")
def test_superset_charts_the_top_series(facts, tmp_path):
    config = tmp_path / "superset_config.py"

    def command_for(schema):
        store = f"sqlite:///{tmp_path / schema}.db"
        config.write_text(f"SQLALCHEMY_DATABASE_URI = {store!r}\nWTF_CSRF_ENABLED = False\n")
        return [SUPERSET_PYTHON, HERE / "superset_chart.py", schema, facts.url()]

    assert_prints_the_same(
        facts,
        command_for,
        SUPERSET_CONFIG_PATH=str(config),
        SUPERSET_HOME=str(tmp_path),
        SUPERSET_SECRET_KEY=os.urandom(32).hex(),
    )
