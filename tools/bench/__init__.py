"""Benchmarks of Shellcube beside DuckDB and ClickHouse. See docs/reference/benchmarks.md."""
