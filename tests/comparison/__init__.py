"""Random queries, and the engines that judge their answers."""
