"""Signs in to the pages."""

from playwright.sync_api import Page, expect
from running import Service


def sign_in(page: Page, service: Service, view: str = "", token: str | None = None) -> None:
    page.goto(f"{service.url}/#/{view}")
    expect(page.get_by_label("Your name")).to_be_focused()
    fill_in(page, "Ana", token or service.token)


def fill_in(page: Page, first: str, second: str) -> None:
    page.keyboard.type(first)
    page.keyboard.press("Tab")
    page.keyboard.type(f"{second}\n")
