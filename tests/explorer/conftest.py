import pytest

from explorer.page import Page, start_browser
from explorer.site import exploring, fill, new_analyst


@pytest.fixture(scope="module")
def cluster(make_module_cluster):
    return fill(make_module_cluster(nodes=3, disks=1, gateways=2))


@pytest.fixture(scope="module")
def address(cluster):
    with exploring("--cluster", cluster.folder) as address:
        yield address


@pytest.fixture(scope="module")
def analyst(cluster):
    return new_analyst(cluster)


@pytest.fixture(scope="module")
def window(address, tmp_path_factory):
    downloads = tmp_path_factory.mktemp("downloads")
    with start_browser(downloads) as browser:
        yield Page(browser, address, downloads)


@pytest.fixture
def page_of(window):
    """Signs a user in. Afterwards, no script may have failed or broken the content policy."""

    def sign_in(account):
        window.browser.execute_cdp_cmd("Network.clearBrowserCookies", {})
        window.open()
        window.sign_in(**account)
        window.shows(f"Sign out {account['user']}")
        return window

    yield sign_in
    log = window.browser.get_log("browser")
    assert not [line for line in log if line["level"] == "SEVERE" and line["source"] != "network"]


@pytest.fixture
def page(page_of, analyst):
    return page_of(analyst)
