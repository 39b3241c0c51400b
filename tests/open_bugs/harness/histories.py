"""Runs one scenario on a local cluster in a private network namespace. Uses tests/e2e/support of the checkout."""

import argparse
import shutil
import sys
import tempfile
import traceback
from pathlib import Path

from support.cluster import Cluster
from support.network import PrivateNetwork


def run_scenario(scenario, expectation, *up_arguments):
    """Call scenario(cluster, network, is_control), which returns a list of violations, and exit with 0, 1 or 2."""
    parser = argparse.ArgumentParser()
    parser.add_argument("--control", action="store_true", help="leave the trigger out")
    is_control = parser.parse_known_args()[0].control
    directory = Path(tempfile.mkdtemp(prefix="repro-"))
    cluster = Cluster(directory / "cluster")
    violations = None
    try:
        network = PrivateNetwork()
        cluster.start(*up_arguments)
        cluster.wait_until_switches_recovered()
        violations = scenario(cluster, network, is_control)
    except Exception:
        traceback.print_exc()
    finally:
        cluster.destroy()
        shutil.rmtree(directory, ignore_errors=True)
    if violations is None:
        print("SET-UP FAILED")
        sys.exit(2)
    print(f"FAIL: expected {expectation}; got: " + "; ".join(violations) if violations else f"PASS: {expectation}")
    sys.exit(1 if violations else 0)
