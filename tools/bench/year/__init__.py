"""A year of nightly loads, in which each slice lives as one of a large table's does."""
