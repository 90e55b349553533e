"""Checks that includes run one way between the folders of src/."""

import re
import sys
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]

# Subfolders that still include each other. Untangle these, and add none.
TANGLED = {
    ("cluster", "catalog", "commit"),
    ("cluster", "commit", "placement"),
    ("cluster", "commit", "transfer"),
    ("cluster", "commit", "witness"),
    ("cluster", "erasure", "transfer"),
    ("cluster", "placement", "transfer"),
    ("cluster", "placement", "witness"),
    ("cluster", "runtime", "transfer"),
    ("load", "commit", "erasure"),
    ("postgres", "bind", "plan"),
    ("postgres", "compile", "plan"),
    ("postgres", "compile", "session"),
    ("postgres", "compile", "steps"),
    ("postgres", "compile", "supply"),
    ("postgres", "execute", "plan"),
    ("postgres", "export", "session"),
    ("postgres", "logical", "plan"),
    ("postgres", "lower", "plan"),
    ("postgres", "plan", "session"),
    ("postgres", "plan", "steps"),
    ("query", "aggregate", "merge"),
    ("query", "cells", "scan"),
    ("query", "cuboid", "merge"),
    ("query", "cuboid", "relation"),
    ("query", "decimal", "expression"),
    ("query", "decimal", "scan"),
    ("query", "expression", "scan"),
    ("query", "merge", "plan"),
    ("query", "merge", "relation"),
}


def top_folders() -> list[str]:
    """In the order in which CMakeLists.txt adds them. Each may include only earlier ones."""
    listing = (ROOT / "CMakeLists.txt").read_text().split("foreach(folder ")[1]
    return listing[: listing.index(")")].split()


def main() -> int:
    order = top_folders()
    complaints = []
    between_siblings: dict[tuple[str, str, str], str] = {}
    for path in sorted([*ROOT.glob("src/**/*.cc"), *ROOT.glob("src/**/*.h")]):
        own = path.relative_to(ROOT / "src").parent.parts
        for name in re.findall(r'^#include "(.+/.+)"', path.read_text(), re.MULTILINE):
            other = Path(name).parent.parts
            line = f"{path.relative_to(ROOT)} includes {name}"
            if other[0] in order[order.index(own[0]) + 1 :]:
                complaints.append(f"{line}, of a later folder")
            elif other[0] == own[0] and len(own) > 1 and len(other) > 1 and other[1] != own[1]:
                between_siblings[own[0], own[1], other[1]] = line
    for (top, first, second), line in between_siblings.items():
        back = between_siblings.get((top, second, first))
        if back and first < second and (top, first, second) not in TANGLED:
            complaints.append(f"Two folders include each other: {line}, and {back}")
    for complaint in complaints:
        print(complaint)
    return 1 if complaints else 0


if __name__ == "__main__":
    sys.exit(main())
