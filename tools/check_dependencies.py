#!/usr/bin/python3
"""Check that each component includes only those that precede it in the table of docs/architecture.md."""

import re
import sys
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[1]
TEST_FILE = re.compile(r"(_test|_bench)\.cc$")


def read_component_order() -> list[str]:
    table = (REPOSITORY / "docs" / "architecture.md").read_text().partition("## Source tree")[2]
    first_cells = re.findall(r"^\| (`.*?) \|", table, re.MULTILINE)
    return re.findall(r"`([\w/]+)`", " ".join(first_cells))


def find_violations(order: list[str]) -> list[str]:
    components = [str(path.parent.relative_to(REPOSITORY)) for path in (REPOSITORY / "src").rglob("CMakeLists.txt")]
    violations = [f"{name} is missing from docs/architecture.md" for name in components if name not in order]
    for index, component in enumerate(order):
        for path in sorted([*(REPOSITORY / component).rglob("*.h"), *(REPOSITORY / component).rglob("*.cc")]):
            if not TEST_FILE.search(path.name):
                source = path.read_text()
                violations += [f"{path.relative_to(REPOSITORY)} includes {later}, a later row of docs/architecture.md"
                               for later in order[index + 1:] if f'#include "{later.removeprefix("src/")}/' in source]
    return violations


if __name__ == "__main__":
    sys.exit("\n".join(find_violations(read_component_order())) or None)
