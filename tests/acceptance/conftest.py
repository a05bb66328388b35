"""A running service for the tests in this folder, which know it only as its users do."""

import shutil
from collections.abc import Iterator

import pytest
from coref import Client
from playwright.sync_api import Browser, Page, expect, sync_playwright
from running import TIMEOUT_MILLIS, Service, coref, started

expect.set_options(timeout=TIMEOUT_MILLIS)


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--nodes", type=int, default=0, help="run on a local cluster, not on `coref serve`")


@pytest.fixture(scope="session")
def service(request: pytest.FixtureRequest, tmp_path_factory: pytest.TempPathFactory) -> Iterator[Service]:
    """Holds a small generated register. Tests share it, so each adds mentions under names of its own."""
    folder = tmp_path_factory.mktemp("service")
    coref("generate", "--mentions", 3000, "--out", folder / "corpus")
    with started(folder / "data", request.config.getoption("--nodes")) as running:
        running.run("ingest", folder / "corpus" / "base.ndjson", "--wait")
        yield running


@pytest.fixture(scope="session")
def client(service: Service) -> Client:
    return Client(service.url, service.token, retry_for=300)


@pytest.fixture(scope="module")
def browser() -> Iterator[Browser]:
    with sync_playwright() as playwright:
        yield playwright.chromium.launch(executable_path=shutil.which("chromium"))


@pytest.fixture
def page(browser: Browser) -> Iterator[Page]:
    """Any error in a script, breach of the content policy or outside request fails the test."""
    troubles: list[str] = []
    with browser.new_context() as context:
        context.set_default_timeout(TIMEOUT_MILLIS)
        page = context.new_page()
        page.on("pageerror", lambda error: troubles.append(str(error)))
        page.on("console", lambda m: troubles.append(m.text) if "Content Security Policy" in m.text else None)
        page.on("dialog", lambda d: d.accept() if d.type == "confirm" else (troubles.append(d.message), d.dismiss()))
        page.on("request", lambda r: None if "//127.0.0.1:" in r.url else troubles.append(r.url))
        yield page
    assert not troubles
