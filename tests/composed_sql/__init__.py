"""Statements that put joins, subqueries, windows and set operations inside each other.

Each has one right answer, which it must give under every plan. `random_sql` covers expressions.
"""
