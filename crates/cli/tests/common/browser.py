"""Headless Chromium, for the tests of the console."""

import os
import shutil
from collections.abc import Iterator
from contextlib import contextmanager

from playwright.sync_api import ConsoleMessage, Page, ViewportSize, expect, sync_playwright

PATIENCE_MS = 120_000
QUIET = ["--disable-gpu", "--disable-quic", "--disable-background-networking", "--disable-sync"]
DESKTOP: ViewportSize = {"width": 1360, "height": 900}
PHONE: ViewportSize = {"width": 360, "height": 740}


@contextmanager
def browsing(address: str, size: ViewportSize = DESKTOP) -> Iterator[Page]:
    """A blank page. It fails if a script does, or if it asks anything of another origin."""
    chromium = os.environ.get("CHROMIUM") or shutil.which("chromium")
    assert chromium, "put chromium on the PATH, or name another build in $CHROMIUM"
    expect.set_options(timeout=PATIENCE_MS)
    errors: list[object] = []
    requests: list[str] = []

    def note(line: ConsoleMessage) -> None:
        if "Security Policy" in line.text:
            errors.append(line.text)

    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(executable_path=chromium, args=QUIET)
        page = browser.new_page(viewport=size, device_scale_factor=1.5, ignore_https_errors=True)
        page.set_default_timeout(PATIENCE_MS)
        page.on("pageerror", lambda error: errors.append(error))
        page.on("console", note)
        page.on("request", lambda request: requests.append(request.url))
        yield page

    assert not errors, errors
    origin = address.split("#")[0]
    assert all(url.startswith(origin) for url in requests), requests
