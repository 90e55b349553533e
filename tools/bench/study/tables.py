"""A study's seeded tables: four of facts, and the analyst's own."""

import hashlib
from dataclasses import dataclass
from functools import cached_property
from itertools import chain
from pathlib import Path

import duckdb
import psycopg

from bench.peers import ClickHouse, DuckDb, sql_text
from bench.system import Shellcube

RECIPE = Path(__file__).with_name("tables.sql")
# Each fact table's measures, and its dimensions.
FACTS = {
    "persons": (
        ["bmi double precision"],
        {
            "sex": ["sex text"],
            "birth": ["birth_year integer"],
            "region": ["region text"],
            "deprivation": ["deprivation integer"],
            "enrolment": ["enrol_date date"],
            "exit": ["exit_date date"],
            "death": ["death_date date"],
        },
    ),
    "visits": (
        ["visit_id bigint", "cost numeric(12,2)", "stay_days integer"],
        {
            "time": ["visit_year integer", "visit_date date"],
            "setting": ["visit_type text"],
            "site": ["site text"],
            "diagnosis": ["dx1 text"],
            "second_diagnosis": ["dx2 text"],
        },
    ),
    "labs": (
        ["lab_id bigint", "result double precision"],
        {"time": ["lab_date date"], "test": ["test text"]},
    ),
    "prescriptions": (
        ["rx_id bigint", "days_supply integer", "dose_mg integer"],
        {"time": ["start_date date"], "drug": ["drug_class text", "drug text"]},
    ),
}
OWN = {
    "cohort": "participant_id bigint PRIMARY KEY, index_date date, arm text",
    "baseline": "participant_id bigint, index_date date, weight double precision",
    "phenotypes": "cohort_definition_id integer, subject_id bigint, "
    "cohort_start_date date, cohort_end_date date",
    "code_list": "condition text, prefix text, points integer",
    "codesets": "codeset_id integer, code text",
    "age_bands": "band text, low integer, high integer",
    "drug_list": "drug text, daily_dose_mg integer",
}


def _schema(table: str) -> str:
    measures, dimensions = FACTS[table]
    lines = [f"table = '{table}'", "entity = 'participant_id bigint'", f"measures = {measures}"]
    lines += ["[dimensions]", *(f"{name} = {levels}" for name, levels in dimensions.items())]
    return "\n".join(lines)


@dataclass(frozen=True)
class Tables:
    root: Path  # Files made here are kept for later runs.
    participants: int
    seed: int = 1
    visits: int = 6  # For each participant, on average; and half as many of each other fact.

    @cached_property
    def folder(self) -> Path:
        """Holds the files. It is named after the recipe, so a changed one never meets old files."""
        recipe = RECIPE.read_text()
        fingerprint = hashlib.sha256((recipe + duckdb.__version__).encode()).hexdigest()[:8]
        name = f"study-{self.participants}-{self.visits}-{self.seed}-{fingerprint}"
        folder = self.root.resolve() / name
        if (folder / "complete").exists():
            return folder
        folder.mkdir(parents=True, exist_ok=True)
        with duckdb.connect(config={"temp_directory": str(folder / "spilled")}) as database:
            database.execute("SET enable_progress_bar = false")
            database.execute(
                recipe.format(participants=self.participants, seed=self.seed, visits=self.visits)
            )
            for table in FACTS:
                database.table(table).to_parquet(str(folder / f"{table}.parquet"))
                (folder / f"{table}.toml").write_text(_schema(table))
            for table in OWN:
                database.table(table).to_csv(str(folder / f"{table}.csv"), header=True)
        (folder / "complete").touch()
        return folder

    def duckdb_peer(self) -> DuckDb:
        """Every table in DuckDB's own storage, which is kept too."""
        peer = DuckDb(self.folder)
        database = peer.database
        stored = {name for (name,) in database.execute("SHOW TABLES").fetchall()}
        database.begin()
        for table in FACTS.keys() - stored:
            database.read_parquet(str(self.folder / f"{table}.parquet")).create(table)
        for table in OWN.keys() - stored:
            database.execute(f"CREATE TABLE {table} ({OWN[table].replace(' PRIMARY KEY', '')})")
            database.execute(f"COPY {table} FROM ? (HEADER)", [str(self.folder / f"{table}.csv")])
        database.commit()
        return peer

    def open_duckdb(self) -> duckdb.DuckDBPyConnection:
        return self.duckdb_peer().database

    def load_clickhouse(self, peer: ClickHouse) -> None:
        """Uncompressed, and sorted by each table's first column, which is its key."""
        for table in *FACTS, *OWN:
            file = f"{self.folder / table}.{'parquet' if table in FACTS else 'csv'}"
            key = OWN.get(table, "participant_id").split()[0]
            # Parquet's dates would become Date32, which ClickHouse can't subtract.
            levels = chain(*FACTS[table][1].values()) if table in FACTS else ()
            dates = [level.split()[0] for level in levels if level.endswith(" date")]
            casts = ", ".join(f"toDate({name}) AS {name}" for name in dates)
            columns = f"* REPLACE ({casts})" if casts else "*"
            peer.query(
                f"CREATE TABLE {table} ENGINE = MergeTree ORDER BY {key} "
                "SETTINGS allow_nullable_key = 1, default_compression_codec = 'NONE' "
                f"AS SELECT {columns} FROM file({sql_text(file)}) "
                "SETTINGS schema_inference_make_columns_nullable = 'auto'"
            )

    def load(self, cluster: Shellcube) -> None:
        """Adds what the cluster lacks. It refuses if it holds these tables with other rows."""
        for table in FACTS:
            cluster.command("create", self.folder / f"{table}.toml")
            facts = self.folder / f"{table}.parquet"
            cluster.command("load", "--table", table, "--batch", "history", facts)
        with psycopg.connect(cluster.url()) as connection:
            for table, columns in OWN.items():
                if connection.execute("SELECT to_regclass(%s)", [table]).fetchall() != [(None,)]:
                    continue
                connection.execute(f"CREATE TABLE {table} ({columns})")
                with (
                    connection.cursor().copy(f"COPY {table} FROM STDIN (FORMAT csv, HEADER)") as to,
                    (self.folder / f"{table}.csv").open("rb") as file,
                ):
                    while block := file.read(1 << 20):
                        to.write(block)
                connection.execute(f"ANALYZE {table}")
