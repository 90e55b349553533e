"""Benchmarks of Shellcube beside DuckDB and ClickHouse. See docs/benchmarks.md."""
