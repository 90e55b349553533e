"""Cohort studies over several narrow tables."""
