"""DuckDB and ClickHouse, each set up as well as we could find: see journal/peers.md."""

import ctypes
import math
import subprocess
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import AbstractContextManager, contextmanager
from datetime import date
from pathlib import Path
from typing import Any, Protocol

import duckdb

from bench.dataset import declared_columns, evict
from bench.machine import usable_cores

CHDB_PACKAGE = "chdb@3.4.0"
SORTED_ROWS_A_CORE = 350_000  # DuckDB needs over 125 GB to sort 30 million of these rows.
WIDE_WRITERS = 10  # Each holds about 1,500 descriptors, of the 20,000 that a process may have.
LEAST_PART_ROWS = 1_000_000

Execute = Callable[[dict[str, Any]], object]


class Peer(Protocol):
    name: str
    concurrency: int  # How many statements the queue lets in at once.

    def version(self) -> str: ...

    def load(self, schema: Path, files: Sequence[Path]) -> tuple[float, int]:
        """Gives the seconds taken and the bytes stored."""

    def smaller_forms(self, schema: Path, files: Sequence[Path]) -> Iterator[str]:
        """Stores the rows in each way that may be best when memory is short, and names it."""

    def stop_cold(self) -> None:
        """Closes, and drops its files from the page cache."""

    def start(self, memory_bytes: int | None = None) -> None:
        """Opens again, told how much memory it has if that is less than the machine's."""

    def connect(self, concurrency: int) -> AbstractContextManager[Execute]: ...

    def close(self) -> None: ...


def sql_text(text: object) -> str:
    return "'" + str(text).replace("'", "''") + "'"


def sql_list(files: Sequence[Path]) -> str:
    return "[" + ", ".join(map(sql_text, files)) + "]"


def duckdb_sql(statement: dict[str, Any]) -> str:
    return str(statement["duckdb"] or statement["sql"])


def open_duckdb(path: Path | str = ":memory:") -> duckdb.DuckDBPyConnection:
    """A database that reads SQL as PostgreSQL does, where a setting or macro can make it."""
    database = duckdb.connect(path, config={"storage_compatibility_version": "latest"})
    database.execute("SET GLOBAL default_null_order = 'postgres'")
    database.execute("SET GLOBAL integer_division = true")
    database.execute("SET enable_progress_bar = false")
    database.execute(
        "CREATE OR REPLACE MACRO width_bucket(x, low, high, bins) AS "
        "CASE WHEN x < low THEN 0 WHEN x >= high THEN bins + 1 "
        "ELSE floor(bins * ((x::double - low) / (high - low)))::integer + 1 END"
    )
    return database


def _stretches(days: Sequence[tuple[date, int]], most_rows: int) -> list[tuple[date, date]]:
    """The first and last of each run of days whose rows are few enough to sort at once."""
    stretches: list[tuple[date, date]] = []
    room = 0
    for day, rows in days:
        if rows > room:
            stretches.append((day, day))
            room = most_rows
        stretches[-1] = stretches[-1][0], day
        room -= rows
    return stretches


class DuckDb:
    name = "duckdb"

    def __init__(self, folder: Path, memory_bytes: int | None = None) -> None:
        self.concurrency = usable_cores()
        self.path = folder / "visits.duckdb"
        self.start(memory_bytes)
        self.answers: dict[str, Any] = {}  # Arrow tables, so that checking need not ask again.

    def version(self) -> str:
        return str(duckdb.__version__)

    def load(self, schema: Path, files: Sequence[Path]) -> tuple[float, int]:
        started = time.monotonic()
        facts = f"FROM read_parquet({sql_list(files)})"
        self.database.execute(f"CREATE TABLE visits AS {facts} LIMIT 0")
        days = self.database.execute(f"SELECT visit_date, count(*) {facts} GROUP BY 1 ORDER BY 1")
        for first, last in _stretches(days.fetchall(), SORTED_ROWS_A_CORE * self.concurrency):
            self.database.execute(
                f"INSERT INTO visits {facts} WHERE visit_date BETWEEN '{first}' AND '{last}' "
                "ORDER BY visit_year, region, drug_class, compound; CHECKPOINT"
            )
        return time.monotonic() - started, self.path.stat().st_size

    def smaller_forms(self, schema: Path, files: Sequence[Path]) -> Iterator[str]:
        yield "as loaded"

    def stop_cold(self) -> None:
        self.close()
        evict(self.path.parent)

    def start(self, memory_bytes: int | None = None) -> None:
        self.database = open_duckdb(self.path)
        self.database.execute(f"SET threads = {self.concurrency}")
        if memory_bytes:
            self.database.execute(f"SET memory_limit = '{memory_bytes * 3 // 4} bytes'")

    @contextmanager
    def connect(self, concurrency: int) -> Iterator[Execute]:
        with self.database.cursor() as cursor:

            def execute(statement: dict[str, Any]) -> None:
                sql = duckdb_sql(statement)
                self.answers[sql] = cursor.execute(sql).to_arrow_table()

            yield execute

    def close(self) -> None:
        self.database.close()


def _load_chdb(packages: Path) -> ctypes.CDLL:
    """The ClickHouse engine that its makers ship inside their npm package."""
    pattern = "node_modules/@chdb/*/libchdb.so"
    if not any(packages.glob(pattern)):
        install = ["npm", "install", "--ignore-scripts", "--no-package-lock", "--silent"]
        subprocess.run([*install, "--prefix", packages, CHDB_PACKAGE], check=True)
    library = ctypes.CDLL(str(next(packages.glob(pattern))))
    pointer, text, size = ctypes.c_void_p, ctypes.c_char_p, ctypes.c_size_t
    signatures: list[tuple[str, Any, list[Any]]] = [
        ("chdb_connect", ctypes.POINTER(pointer), [ctypes.c_int, ctypes.POINTER(text)]),
        ("chdb_close_conn", None, [pointer]),
        ("chdb_query", pointer, [pointer, text, text]),
        ("chdb_result_error", text, [pointer]),
        ("chdb_result_buffer", pointer, [pointer]),
        ("chdb_result_length", size, [pointer]),
        ("chdb_destroy_query_result", None, [pointer]),
    ]
    for name, result, arguments in signatures:
        function = getattr(library, name)
        function.restype, function.argtypes = result, arguments
    library.chdb_set_signal_handlers_enabled(0)
    return library


class ClickHouse:
    name = "clickhouse"

    def __init__(self, folder: Path, packages: Path, memory_bytes: int | None = None) -> None:
        self.concurrency = usable_cores()
        self.library = _load_chdb(packages)
        self.path = folder / "clickhouse"
        self.start(memory_bytes)

    def _open(self) -> Any:
        arguments = (ctypes.c_char_p * 2)(b"clickhouse", f"--path={self.path}".encode())
        connection = self.library.chdb_connect(len(arguments), arguments)
        if not connection:
            raise RuntimeError(f"ClickHouse cannot open {self.path}")
        return connection

    def query(self, sql: str, connection: Any = None, output: str = "TSV") -> bytes:
        result = self.library.chdb_query(
            (connection or self.connection).contents, sql.encode(), output.encode()
        )
        try:
            if error := self.library.chdb_result_error(result):
                raise RuntimeError(f"ClickHouse failed on {sql[:300]}: {error.decode()}")
            length = self.library.chdb_result_length(result)
            return ctypes.string_at(self.library.chdb_result_buffer(result), length)
        finally:
            self.library.chdb_destroy_query_result(result)

    def version(self) -> str:
        return self.query("SELECT version()").decode().strip()

    def load(self, schema: Path, files: Sequence[Path]) -> tuple[float, int]:
        """Its usual codec gives its size, and then an uncompressed table gives its best speed."""
        compressed_s, compressed_bytes = self._load(schema, files, "LZ4")
        uncompressed_s, _ = self._load(schema, files, "NONE")
        return min(compressed_s, uncompressed_s), compressed_bytes

    def smaller_forms(self, schema: Path, files: Sequence[Path]) -> Iterator[str]:
        for codec in "LZ4", "ZSTD":
            self._load(schema, files, codec)
            yield codec

    def _load(self, schema: Path, files: Sequence[Path], codec: str) -> tuple[float, int]:
        self.query("DROP TABLE IF EXISTS visits SYNC")
        # A writer keeps its last part open while it writes the next, so each gets only one.
        [(rows,)] = duckdb.execute(
            f"SELECT count(*) FROM read_parquet({sql_list(files)})"
        ).fetchall()
        block_rows = max(LEAST_PART_ROWS, math.ceil(rows / WIDE_WRITERS))
        columns = ", ".join(_clickhouse_columns(schema, files))
        self.query(
            f"CREATE TABLE visits ({columns}) ENGINE = MergeTree ORDER BY visit_date "
            f"SETTINGS min_bytes_for_wide_part = 0, default_compression_codec = '{codec}', "
            "max_bytes_to_merge_at_max_space_in_pool = 0"  # Merges would compete with queries.
        )
        names = ",".join(file.name for file in files)
        started = time.monotonic()
        self.query(
            f"INSERT INTO visits SELECT * FROM file('{files[0].parent}/{{{names}}}', Parquet, "
            f"'{columns}') SETTINGS max_insert_threads = {min(self.concurrency, WIDE_WRITERS)}, "
            f"min_insert_block_size_rows = {block_rows}, min_insert_block_size_bytes = 0"
        )
        seconds = time.monotonic() - started
        return seconds, int(self.query("SELECT sum(bytes_on_disk) FROM system.parts WHERE active"))

    def stop_cold(self) -> None:
        self.close()
        evict(self.path)

    def start(self, memory_bytes: int | None = None) -> None:
        self.memory_bytes = memory_bytes
        self.connection = self._open()

    @contextmanager
    def connect(self, concurrency: int) -> Iterator[Execute]:
        connection = self._open()
        try:
            self.query(
                f"SET max_threads = {max(1, self.concurrency // concurrency)}, "
                "group_by_use_nulls = 1, cast_keep_nullable = 1, "
                "local_filesystem_read_method = 'pread'",
                connection,
            )
            if self.memory_bytes:
                self.query(
                    f"SET max_bytes_before_external_group_by = {self.memory_bytes // concurrency}",
                    connection,
                )
            yield lambda statement: self.query(
                statement["clickhouse"] or statement["sql"], connection, "RowBinary"
            )
        finally:
            self.library.chdb_close_conn(connection)

    def close(self) -> None:
        self.library.chdb_close_conn(self.connection)


def _clickhouse_columns(schema: Path, files: Sequence[Path]) -> Iterator[str]:
    """Nullable only where the files hold a NULL, since it costs ClickHouse time."""
    names = {
        "text": "String",
        "integer": "Int32",
        "bigint": "Int64",
        "date": "Date",
        "boolean": "Bool",
        "double precision": "Float64",
        "numeric(12,2)": "Decimal(12, 2)",
    }
    nulls = (
        f"SELECT path_in_schema FROM parquet_metadata({sql_list(files)}) WHERE stats_null_count > 0"
    )
    nullable = {column for (column,) in duckdb.execute(nulls).fetchall()}
    for column, sql_type in declared_columns(schema).items():
        kind = f"Nullable({names[sql_type]})" if column in nullable else names[sql_type]
        yield (f"{column} LowCardinality({kind})" if sql_type == "text" else f"{column} {kind}")
