"""A pytest plugin that runs Tempest's classes with the configured accounts, as the Identity API creates no users."""

from typing import Any


def pytest_collection_modifyitems(items: list[Any]) -> None:
    for item in items:
        item.cls.force_tenant_isolation = False
