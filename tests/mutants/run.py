#!/usr/bin/python3
"""Build a copy of the sources that contains the mutants, and check that the simulator or a unit test catches each."""

import argparse
import os
import re
import subprocess
import sys
from pathlib import Path

from catalog import MUTANTS

REPOSITORY = Path(__file__).resolve().parents[2]
COPY = REPOSITORY / "build-mutants"
# A run ends at its first failure. The rarest mutants fail about one seed in 250.
SEED_COUNTS = {"default": 2000, "leases": 500, "recovery": 4000, "collisions": 1000, "shared-groups": 1000,
               "routers": 1000, "gateways": 2000}


def mutate_sources() -> dict[str, str]:
    sources: dict[str, str] = {}
    for mutant in MUTANTS:
        for edit in mutant.edits:
            path = f"src/{edit.path}"
            source = sources.get(path) or '#include "tests/mutants/is_mutant.h"\n' + (REPOSITORY / path).read_text()
            parts = re.split(r"\s*".join(map(re.escape, edit.original.split())), source)
            if len(parts) != 2:
                sys.exit(f"mutant {mutant.name}: {path} has {len(parts) - 1} matches of {edit.original!r}; expected 1")
            replacement = edit.replacement.replace("ACTIVE", f'IS_MUTANT("{mutant.name}")')
            sources[path] = replacement.replace("ORIGINAL", edit.original).join(parts)
    return sources


def build_copy() -> None:
    mutated = mutate_sources()
    paths = subprocess.check_output(["git", "ls-files"], cwd=REPOSITORY, text=True).splitlines()
    for removed in {*COPY.glob("src/**/*.cc"), *COPY.glob("tests/**/*.cc")} - {COPY / path for path in paths}:
        removed.unlink()
    for path in paths:
        content = mutated[path].encode() if path in mutated else (REPOSITORY / path).read_bytes()
        target = COPY / path
        # An unchanged file keeps its time, so the next build is incremental.
        if not target.exists() or target.read_bytes() != content:
            target.parent.mkdir(parents=True, exist_ok=True)
            target.write_bytes(content)
            target.chmod((REPOSITORY / path).stat().st_mode)
    targets = " ".join(["epochwall-simulator", *sorted({mutant.unit_test for mutant in MUTANTS if mutant.unit_test})])
    subprocess.run(["make", "-C", COPY, "programs", f"EXTRA_TARGETS={targets}"], check=True)


def run_mutants() -> None:
    survivors = []
    for mutant in MUTANTS:
        if mutant.profile is not None:
            command = [str(COPY / "build/bin/epochwall-simulator"), "--profile", mutant.profile,
                       "--seeds", str(SEED_COUNTS[mutant.profile]), "--max-failures", "1"]
        elif mutant.unit_test is not None:
            command = [str(COPY / "build/tests" / mutant.unit_test), f"--gtest_filter={mutant.test_filter}"]
        else:
            continue
        environment = {**os.environ, "EPOCHWALL_MUTANT": mutant.name}
        output = subprocess.run(command, env=environment, stdout=subprocess.PIPE, text=True).stdout
        failure = re.search(r".*violates.*|\[  FAILED  \].*", output)
        result = failure[0] if failure else "NOT CAUGHT"
        print(f"{mutant.name}: {mutant.profile or mutant.unit_test} {result}", flush=True)
        if not failure:
            survivors.append(mutant.name)
    if survivors:
        sys.exit(f"no check caught {', '.join(survivors)}")


if __name__ == "__main__":
    actions = {"check": mutate_sources, "build": build_copy, "simulate": run_mutants}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("action", choices=actions, help="check only tests that every edit still applies")
    actions[parser.parse_args().action]()
