"""One table's random life on a real cluster, beside a model of what the manual promises."""
