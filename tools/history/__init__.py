"""Records what a cluster's clients saw under faults, and checks it against the promises."""
