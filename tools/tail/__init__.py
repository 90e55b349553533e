"""Measures the main job on a list of hosts, or in a lab on this machine."""
