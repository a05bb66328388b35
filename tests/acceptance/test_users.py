"""Named users, by command, by client and in the browser: with a personal token, and through OpenID Connect.

The sign-in runs the shipped deploy/apache-oidc.conf in Apache httpd, against the npm package oidc-provider.
"""

import json
from collections.abc import Iterator
from datetime import timedelta
from pathlib import Path

import pytest
from coref import Client, Mention, Refused
from playwright.sync_api import Browser, Page, expect
from running import ROOT, TIMEOUT_MILLIS, Service, daemon, eventually, free_port

APACHE_MODULES = "mpm_event alias authn_core authz_core authz_user auth_openidc headers proxy proxy_http"


@pytest.fixture(scope="module", autouse=True)
def mentions(client: Client) -> None:
    names = {"u/1": "Ottoline Farquhar", "u/2": "Hesper Quillfeather", "u/3": "Tobias Marchbanks"}
    client.ingest([Mention(id, "person", name) for id, name in names.items()], wait=True)


@pytest.fixture(scope="module")
def proxy(service: Service, client: Client, tmp_path_factory: pytest.TempPathFactory) -> Iterator[str]:
    folder = tmp_path_factory.mktemp("apache")
    port, provider_port = free_port(), free_port()
    client.set_rights("sso", ["proxy"])
    variables = {
        "PUBLIC_URL": f"http://127.0.0.1:{port}",
        "COREF_URL": service.url,
        "COREF_PROXY_TOKEN": client.create_token("sso").token,
        "OIDC_ISSUER": f"http://127.0.0.1:{provider_port}",
        "OIDC_CLIENT_ID": "coref",
        "OIDC_CLIENT_SECRET": "secret",
        "SESSION_KEY": "a-key-for-the-test",
    }
    lines = [
        *(f"LoadModule {name}_module /usr/lib/apache2/modules/mod_{name}.so" for name in APACHE_MODULES.split()),
        *(f"Define {name} {value}" for name, value in variables.items()),
        f"ServerName 127.0.0.1\nListen 127.0.0.1:{port}\nPidFile {folder}/pid\nErrorLog {folder}/log",
        "User nobody\nGroup nogroup",
        f"<VirtualHost *>\nInclude {ROOT}/deploy/apache-oidc.conf\n</VirtualHost>\n",
    ]
    (folder / "conf").write_text("\n".join(lines))
    with (
        daemon(
            provider_port,
            "node",
            ROOT / "tests/acceptance/openid-provider/main.js",
            provider_port,
            variables["PUBLIC_URL"],
        ),
        daemon(port, "/usr/sbin/apache2", "-d", folder, "-f", folder / "conf", "-DFOREGROUND"),
    ):
        yield f"http://127.0.0.1:{port}"


@pytest.fixture
def page(browser: Browser) -> Iterator[Page]:
    """The provider's pages ask for a font from outside, which they do not get."""
    with browser.new_context() as context:
        context.set_default_timeout(TIMEOUT_MILLIS)
        context.route(lambda url: "//127.0.0.1:" not in url, lambda route: route.abort())
        yield context.new_page()


def sign_in_at_the_provider(page: Page, email: str) -> None:
    page.locator("input[name=login]").fill(email)
    page.locator("input[name=password]").fill("any")
    page.get_by_role("button", name="Sign-in").click()
    page.get_by_role("button", name="Continue").click()


def test_a_token_expires_and_exporting_is_a_right_of_its_own(service: Service, client: Client, tmp_path: Path) -> None:
    service.run("user", "set", "flo", "read")
    service.run("token", "create", "flo", "--expires", "90", expect=2)
    flo = Service(service.url, service.run("token", "create", "flo", "--expires", "90d").stdout.strip())
    brief = client.create_token("flo", expires=timedelta(seconds=1))
    [[lasting, listed]] = [user.tokens for user in client.users() if user.name == "flo"]
    assert listed.expires == brief.expires and 89 <= (lasting.expires - brief.expires).days <= 90
    eventually(lambda: Service(service.url, brief.token).status_of("/v1/me") == 401)

    assert 'needs the right "export"' in flo.run("export", "--out", tmp_path / "all", expect=1).stderr
    service.run("user", "set", "flo", "read,export")
    flo.run("export", "--out", tmp_path / "all")


def test_an_operator_adds_a_user_reads_the_trail_and_removes_the_user(service: Service, client: Client) -> None:
    service.run("user", "set", "cy@example.org", "read,decide")
    cy = Client(service.url, service.run("token", "create", "cy@example.org").stdout)
    me = cy.me()
    assert f"cy@example.org\tread,decide\t{me.token}\n" in service.run("user", "list").stdout

    decision = cy.decide("different", "u/1", "u/3", reference="2027/17")
    assert decision.author == me.user == "cy@example.org"
    with pytest.raises(Refused, match='needs the right "ingest"'):
        cy.ingest([Mention("u/1", "person", "Vandal", revision=1)])
    [line] = service.run("audit", "--user", "cy@example.org").stdout.splitlines()
    assert (json.loads(line)["reference"], json.loads(line)["details"]["decision"]) == ("2027/17", decision.id)

    service.run("audit", "--log-searches", "on")
    [found, *_] = cy.search("Tobias Marchbanks")
    eventually(lambda: list(client.audit(action="search", about=found.id)))
    client.log_searches(False)

    service.run("token", "revoke", me.token)
    with pytest.raises(Refused, match="was revoked"):
        cy.me()
    service.run("user", "remove", "cy@example.org")
    [user] = [user for user in client.users() if user.name == "cy@example.org"]
    assert (user.rights, [token.revoked for token in user.tokens]) == ([], [True])
    actions = [entry.action for entry in client.audit(about="cy@example.org")]
    assert actions == ["set_rights", "create_token", "remove_user"]


def test_a_personal_token_names_its_user_in_the_pages_until_it_is_revoked(
    page: Page, service: Service, client: Client
) -> None:
    client.set_rights("dee", ["read"])
    token = client.create_token("dee")
    page.goto(service.url)
    page.get_by_label("Your name").fill("The Registrar")
    page.get_by_label("Token").fill(token.token)
    page.keyboard.press("Enter")
    expect(page.locator("#user")).to_have_text("dee")

    client.revoke_token(token.id)
    page.get_by_role("link", name="Decisions").click()
    expect(page.locator("main")).to_contain_text(f"The token {token.id} of dee was revoked")
    expect(page.get_by_role("heading", name="Sign in")).to_be_visible()


def test_an_analyst_signs_in_through_openid_connect_and_decides_under_that_name(
    page: Page, proxy: str, client: Client
) -> None:
    client.set_rights("ana@example.org", ["read", "decide"])
    client.set_rights("boss@example.org", ["read", "decide", "admin"])
    page.context.set_extra_http_headers({"X-Forwarded-User": "boss@example.org"})
    page.goto(proxy)
    sign_in_at_the_provider(page, "ana@example.org")
    expect(page.locator("#user")).to_have_text("ana@example.org")

    page.goto(f"{proxy}/#/compare?a=u%2F1&b=u%2F2")
    page.get_by_label("Case number").fill("2027/18")
    page.get_by_role("button", name="Same").click()
    expect(page.get_by_role("button", name="Revoke")).to_be_visible()
    assert [decision.author for decision in client.decisions(mention="u/2")] == ["ana@example.org"]

    # Another site's form would come with her cookie, as this does.
    forged = page.request.post(f"{proxy}/v1/decisions", data={"kind": "different", "mentions": ["u/1", "u/2"]})
    assert forged.status == 403
    trail = [(entry.user, entry.proxy, entry.reference) for entry in client.audit(about="u/2")]
    assert trail == [("ana@example.org", "sso", "2027/18")]

    page.context.clear_cookies()
    page.get_by_role("link", name="Decisions").click()
    page.get_by_role("button", name="Sign in again").click()
    sign_in_at_the_provider(page, "ana@example.org")
    page.get_by_role("button", name="Sign out").click()
    page.get_by_role("button", name="Yes, sign me out").click()
    expect(page.get_by_role("button", name="Sign-in")).to_be_visible()
    assert page.request.get(f"{proxy}/v1/me", headers={"X-Requested-With": "XMLHttpRequest"}).status == 401


def test_someone_whom_the_provider_knows_and_coref_does_not_is_told_so(page: Page, proxy: str) -> None:
    page.goto(proxy)
    sign_in_at_the_provider(page, "eve@example.org")
    expect(page.get_by_role("alert")).to_contain_text("eve@example.org has no rights here")
    expect(page.get_by_role("button", name="Sign out")).to_be_visible()
