"""Marks the tests of docs/known-issues.md."""

import pytest


class KnownIssue(AssertionError):
    """The issue's own symptom. Any other failure, and a pass, fails the test."""


known_issue = pytest.mark.xfail(raises=KnownIssue, strict=True, reason="see docs/known-issues.md")
# For a test that needs a race, and so may pass.
intermittent_known_issue = pytest.mark.xfail(raises=KnownIssue, strict=False, reason="see docs/known-issues.md")


def check_promise(is_kept: bool, symptom: str) -> None:
    if not is_kept:
        raise KnownIssue(symptom)
