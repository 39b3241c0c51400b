#!/usr/bin/python3
"""Print the slowest and the failed tests of JUnit reports, and the ends of logs, within a limit of size."""

import argparse
import re
from collections import Counter
from pathlib import Path
from xml.etree import ElementTree

MAX_OUTPUT_LENGTH = 12_000
MIN_FAILURE_LENGTH = 600
# GoogleTest's lines for a test that has printed nothing and passed.
PASSED_TEST_LINES = re.compile(r"^\[ RUN      \].*\n\[       OK \].*\n|^\[-+\].*\n+", re.MULTILINE)


def list_failures(report_path: Path) -> list[tuple[str, str]]:
    """Return each failed test's name and text, which is followed by its captured output."""
    failures = []
    for test_case in ElementTree.parse(report_path).iter("testcase"):
        errors = [*test_case.findall("failure"), *test_case.findall("error")]
        if errors:
            texts = [error.text or error.get("message") or "" for error in errors]
            texts += [output.text or "" for output in test_case.findall("system-out")]
            name = f"{report_path.stem}: {test_case.get('classname')}::{test_case.get('name')}"
            failures.append((name, PASSED_TEST_LINES.sub("", "\n".join(texts))))
    return failures


def describe_slowest_tests(report_path: Path) -> str:
    """A test case's class is its file in pytest, and its name in CTest."""
    seconds: Counter[str] = Counter()
    for test_case in ElementTree.parse(report_path).iter("testcase"):
        seconds[test_case.get("classname", "").rpartition(".")[2]] += round(float(test_case.get("time", 0)))
    slowest = ", ".join(f"{name} {duration}" for name, duration in seconds.most_common(6))
    return f"{report_path.stem}: {seconds.total()} s in all; {slowest}"


def shorten_text(text: str, max_length: int) -> str:
    """Keep the start, which has a test's traceback, and the end, which has a crash or a build's error."""
    if len(text) <= max_length:
        return text
    return f"{text[:max_length * 2 // 3]}\n[...]\n{text[-max_length // 3:]}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("paths", nargs="+", type=Path,
                        help="reports named STAGE-*.xml, and STAGE.log of each failed stage")
    paths = parser.parse_args().paths
    report_paths = sorted(path for path in paths if path.suffix == ".xml")
    print(*map(describe_slowest_tests, report_paths), sep="\n")
    failures = [failure for path in report_paths for failure in list_failures(path)]
    # A failed stage without a failed test has failed in a build, a linter or another tool.
    failures += [(f"end of {path.name}", path.read_text(errors="replace")[-MAX_OUTPUT_LENGTH // 3:])
                 for path in paths if path.suffix == ".log"
                 and not any(name.startswith(f"{path.stem}-") for name, _ in failures)]
    shown_failures = failures[:MAX_OUTPUT_LENGTH // MIN_FAILURE_LENGTH]
    for name, text in shown_failures:
        print(f"=== {name}\n{shorten_text(text.strip(), MAX_OUTPUT_LENGTH // len(shown_failures) - len(name))}")
    if len(failures) > len(shown_failures):
        print(f"=== {len(failures) - len(shown_failures)} more failures are omitted")


if __name__ == "__main__":
    main()
