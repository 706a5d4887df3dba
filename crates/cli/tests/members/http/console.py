"""Uses the console of a development cluster in headless Chromium, as a person would.

    console.py ADDRESS [SCREENSHOT]

ADDRESS is the one that `ledgerline demo` or `ledgerline dev` prints, for 2 or more shards.
"""

import os
import re
import shutil
import sys

from playwright.sync_api import Page, expect, sync_playwright

PATIENCE_MS = 120_000
QUIET = ["--disable-gpu", "--disable-quic", "--disable-background-networking", "--disable-sync"]


def sign_in(page: Page, address: str) -> None:
    origin, token = address.split("#token=")
    page.goto(origin)
    page.get_by_label("Token").fill("a guess")
    page.get_by_role("button", name="Open the console").click()
    expect(page.locator("#sign-in-error")).to_contain_text("not this gateway's token")
    expect(page.locator("main")).to_be_hidden()

    page.goto("about:blank")
    page.goto(address)
    expect(page.locator("#summary")).to_have_text("Every replica is serving")
    assert token not in page.url


def expect_claims_to_settle(page: Page) -> None:
    """Waits for a claim that was submitted after now to be paid, and to be measured."""
    now = page.evaluate("new Date().toISOString()")
    newest = page.locator("#arrivals button").first
    for _ in range(PATIENCE_MS // 1000):
        claim = newest.get_attribute("title") or ""
        submitted = page.evaluate(
            "key => import('./console/api.js').then(api => api.get('v1/provenance', {key}))",
            claim,
        )["time"]
        if submitted > now:
            page.get_by_label("A claim's key").fill(claim)
            page.get_by_role("button", name="Look up").click()
            expect(page.locator("#history li").first).to_contain_text("$1850.00 billed")
            if "$800.00 from m0" in page.locator("#history").inner_text():
                break
        page.wait_for_timeout(1000)
    else:
        raise AssertionError("no new claim was paid")
    expect(page.locator("#throughput")).to_have_text(re.compile(r"^[1-9]"))
    expect(page.locator("tbody tr").first.locator(".figure").first).to_have_text(
        re.compile(r"^[1-9]")
    )
    expect(page.locator("#median")).to_have_text(re.compile(r"^\d"))


def order(page: Page, replica: str, button: str) -> None:
    page.locator(f"#{replica}").click()
    page.get_by_role("button", name=button, exact=True).click()


def break_things(page: Page) -> None:
    order(page, "s0-2", "Kill")
    expect(page.locator("#s0-2")).to_have_attribute("data-look", "down")
    expect(page.locator("tr", has=page.locator("#s0-2"))).to_contain_text("no more faults")

    order(page, "s1-4", "Make it lie")
    expect(page.locator("#s1-4")).to_have_attribute("data-marked", "")
    expect(page.locator("#s1-4")).to_have_attribute("data-look", "liar")
    expect(page.locator("#liars .notice")).to_have_count(1)
    expect(page.locator("#liars")).to_contain_text(re.compile("s1-4.*signed both.*(commit|abort)"))


def check_a_receipt(page: Page) -> None:
    page.get_by_role("button", name="Check the receipt").last.click()
    expect(page.locator("#verdict")).to_contain_text(re.compile("^Valid.*by m0.*sealed in epoch"))


def spoil_the_receipt(page: Page) -> None:
    page.get_by_role("button", name="Change one bit").click()
    expect(page.locator("#verdict")).to_contain_text("Not valid")


def main(address: str, screenshot: str | None = None) -> None:
    chromium = os.environ.get("CHROMIUM") or shutil.which("chromium")
    assert chromium, "put chromium on the PATH, or name another build in $CHROMIUM"
    expect.set_options(timeout=PATIENCE_MS)
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(executable_path=chromium, args=QUIET)
        page = browser.new_page(viewport={"width": 1360, "height": 900}, device_scale_factor=1.5)
        page.set_default_timeout(PATIENCE_MS)
        errors: list[object] = []
        requests: list[str] = []
        page.on("pageerror", lambda error: errors.append(error))
        page.on(
            "console",
            lambda line: errors.append(line.text) if "Security Policy" in line.text else None,
        )
        page.on("request", lambda request: requests.append(request.url))

        sign_in(page, address)
        page.get_by_label("Settle sample claims").check()
        page.locator("#arrivals button").first.click()
        expect(page.locator("#history li").first).to_contain_text("Submitted")
        page.mouse.move(0, 0)
        break_things(page)
        expect_claims_to_settle(page)
        check_a_receipt(page)
        if screenshot:
            page.wait_for_timeout(60_000)  # For the charts to fill.
            page.screenshot(path=screenshot, full_page=True)
        spoil_the_receipt(page)
        order(page, "s0-2", "Restart as honest")
        expect(page.locator("#s0-2")).to_have_attribute("data-look", "serving")

        assert not errors, errors
        origin = address.split("#")[0]
        assert all(url.startswith(origin) for url in requests), requests


if __name__ == "__main__":
    main(*sys.argv[1:])
