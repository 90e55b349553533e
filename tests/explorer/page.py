"""The page as an analyst meets it: controls go by their roles and the names that they show."""

import json
import os
import shutil
import time
import urllib.parse
import zipfile
from xml.etree import ElementTree

from selenium import webdriver
from selenium.common.exceptions import WebDriverException
from selenium.webdriver import ActionChains, Keys
from selenium.webdriver.support.select import Select

from harness import wait_until
from needs import require

CONTROLS = "a, button, [role=menuitem], [role=option], [role=rowheader], [role=columnheader]"
FIND = """
const [selector, name] = arguments;
const nameOf = (e) => e.ariaLabel ?? e.innerText.trim().split("\\n")[0];
return [...document.querySelectorAll(selector)]
    .filter((e) => !e.closest("[inert]") && nameOf(e) === name)"""
ROWS = """
const rows = document.querySelectorAll(`[aria-label="${arguments[0]}"] :is([role=row], tr)`);
return [...rows].map((row) => [...row.children].map((cell) => cell.textContent))"""


def start_browser(downloads):
    browser, driver = shutil.which("chromium"), shutil.which("chromedriver")
    require(browser and driver, "chromium and chromedriver")
    options = webdriver.ChromeOptions()
    options.binary_location = browser
    for flag in [
        "--headless",
        "--lang=en-US",
        "--window-size=1440,1000",
        "--no-proxy-server",
        "--disable-gpu",
        "--disable-dev-shm-usage",
        "--disable-background-networking",
        "--disable-component-update",
    ]:
        options.add_argument(flag)
    options.add_argument("--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1")
    if os.geteuid() == 0:
        options.add_argument("--no-sandbox")
    options.add_experimental_option("prefs", {"download.default_directory": str(downloads)})
    return webdriver.Chrome(options, webdriver.ChromeService(driver))


def eventually(attempt, timeout=60):
    """Repeats it until it doesn't fail, and at the end lets its own failure through."""
    deadline = time.monotonic() + timeout
    while True:
        try:
            return attempt()
        except (AssertionError, LookupError, WebDriverException):
            if time.monotonic() > deadline:
                raise
            time.sleep(0.03)


class Page:
    def __init__(self, browser, address, downloads):
        self.browser = browser
        self.address = address
        self.downloads = downloads

    def open(self, **view):
        """Follows a link. Rows and columns are lists of levels."""
        axes = {side: {"levels": view[side]} for side in ("rows", "columns") if side in view}
        fragment = urllib.parse.quote(json.dumps({"table": "visits", **view, **axes}))
        self.browser.get("about:blank")
        self.browser.get(f"{self.address}#{fragment}")

    def sign_in(self, user, password):
        self.shows("Sign in with")
        self.press(user, Keys.TAB, password, Keys.ENTER)

    def find(self, name, selector=CONTROLS, nth=0):
        found = self.browser.execute_script(FIND, selector, name)
        assert found, f"nothing is named {name!r} in:\n{self.text()}"
        return found[nth]

    def click(self, *names, nth=0):
        def click_on(name):
            control = self.find(name, nth=nth)
            # The browser would take the click, and the page would ignore it.
            assert control.get_dom_attribute("aria-disabled") != "true", f"{name!r} is disabled"
            control.click()

        for name in names:
            self.settle()
            eventually(lambda name=name: click_on(name))

    def choose(self, label, option):
        eventually(lambda: Select(self.find(label, "select")).select_by_visible_text(option))

    def press(self, *keys):
        ActionChains(self.browser).send_keys(*keys).perform()

    def pick(self, button, text, nth=0):
        """Opens a search by its button, and takes the field or member of that name."""
        self.click(button, nth=nth)
        eventually(lambda: self.find(button, "input").send_keys(text))
        self.settle()
        eventually(lambda: self.find(text, "[role=dialog] [role=option]").click())

    def texts(self, selector):
        script = "return [...document.querySelectorAll(arguments[0])].map((e) => e.innerText)"
        return self.browser.execute_script(script, selector)

    def text(self):
        return "".join(self.texts("body"))

    def settle(self):
        self.expect(lambda: [], [])

    def expect(self, read, wanted):
        """Waits until read() gives that, and the page waits for nothing."""

        def check():
            assert not self.texts("[aria-busy=true]")
            found = read()
            assert found == wanted, f"{found} is not\n{wanted}, in:\n{self.text()[-1500:]}"

        eventually(check)

    def shows(self, text):
        def check():
            assert text in self.text(), f"{text!r} is not in:\n{self.text()}"

        eventually(check)

    def rows(self, label="Pivot"):
        """The cells that are drawn of a grid or a table, headings first."""
        return self.browser.execute_script(ROWS, label)

    def sql(self):
        self.click("SQL")
        sql = eventually(lambda: self.texts("pre")[0])
        self.click("Close")
        return sql

    def download(self, number=1):
        """The rows of one of the workbook's sheets, which must have no formula."""
        self.click("Download")
        (path,) = wait_until(lambda: [p for p in self.downloads.glob("*.xlsx") if p.stat().st_size])
        with zipfile.ZipFile(path) as book:
            strings = ElementTree.fromstring(book.read("xl/sharedStrings.xml"))
            sheet = ElementTree.fromstring(book.read(f"xl/worksheets/sheet{number}.xml"))
        path.unlink()
        assert not sheet.findall(".//{*}f")

        def value(cell):
            text = cell.findtext("{*}v")
            return strings[int(text)].findtext("{*}t") if cell.get("t") == "s" else float(text)

        return [[value(cell) for cell in row] for row in sheet.findall(".//{*}row")]
