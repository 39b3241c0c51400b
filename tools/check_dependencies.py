#!/usr/bin/python3
"""Check that each directory of src/ includes only those that precede it in the table of docs/architecture.md."""

import re
import sys
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[1]
TEST_FILE = re.compile(r"(_test|_bench)\.cc$|/testing/|/test_")


def read_component_order() -> list[str]:
    table = (REPOSITORY / "docs" / "architecture.md").read_text().partition("## Source tree")[2]
    first_cells = re.findall(r"^\| (`.*?) \|", table, re.MULTILINE)
    return re.findall(r"`(\w+)`", " ".join(first_cells))


def find_violations(order: list[str]) -> list[str]:
    violations = []
    for directory in sorted((REPOSITORY / "src").iterdir()):
        if directory.name not in order:
            violations.append(f"src/{directory.name} is missing from the table in docs/architecture.md")
            continue
        later_components = order[order.index(directory.name) + 1:]
        for path in sorted([*directory.rglob("*.h"), *directory.rglob("*.cc")]):
            name = str(path.relative_to(REPOSITORY))
            if not TEST_FILE.search(name):
                violations += [f"{name} includes {component}/, which follows {directory.name} in docs/architecture.md"
                               for component in re.findall(r'^#include "(\w+)/', path.read_text(), re.MULTILINE)
                               if component in later_components]
    return violations


if __name__ == "__main__":
    sys.exit("\n".join(find_violations(read_component_order())) or None)
