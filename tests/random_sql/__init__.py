"""Random statements, compared between a fact table and an ordinary table of the same rows.

`statements` makes a syntax tree from a seed, `judge` compares the two outcomes, `shrink` cuts a
statement that differs down, and `search` does all that on several connections.
"""
