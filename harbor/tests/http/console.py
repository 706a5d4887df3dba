"""Uses the console of a development cluster in headless Chromium, as a person would.

    PYTHONPATH=crates/cli/tests/common console.py ADDRESS [SCREENSHOT]

ADDRESS is the one that `ledgerline demo` or `ledgerline dev` prints, for 2 or more shards.
"""

import re
import sys

from browser import PATIENCE_MS, browsing
from playwright.sync_api import Page, expect


def sign_in(page: Page, address: str) -> None:
    origin, token = address.split("#token=")
    page.goto(origin)
    page.get_by_label("Token").fill("a guess")
    page.get_by_role("button", name="Open the console").click()
    expect(page.locator("#sign-in-error")).to_contain_text("The gateway refused the token")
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
    """With the keyboard, whose focus must still be there once the order has been carried out."""
    page.locator(f"#{replica}").press("Enter")
    control = page.get_by_role("button", name=button, exact=True)
    with page.expect_response("**/playground/replica"):
        control.press("Enter")
    expect(control).to_be_enabled()
    expect(control).to_be_focused()


def break_things(page: Page) -> None:
    order(page, "s0-2", "Kill")
    expect(page.locator("#s0-2")).to_have_attribute("data-look", "down")
    expect(page.locator("tr", has=page.locator("#s0-2"))).to_contain_text("no more faults")

    order(page, "s1-4", "Make it lie")
    expect(page.locator("#s1-4")).to_have_attribute("data-marked", "")
    expect(page.locator("#s1-4")).to_have_attribute("data-look", "liar")
    expect(page.locator("#liars .notice")).to_have_count(1)
    # Which of its lies is caught first is a matter of chance.
    lies = "commit|abort|An ack of round.*gives up round|gives up round.*An ack of round"
    expect(page.locator("#liars")).to_contain_text(re.compile(f"s1-4.*signed both.*({lies})"))


def miss_an_order(page: Page) -> None:
    """The error goes once the gateway answers again."""
    page.route("**/playground**", lambda it: it.abort())
    page.route("**/playground/replica", lambda it: it.abort())
    page.get_by_role("button", name="Kill", exact=True).press("Enter")
    expect(page.locator("#chosen-actions .error")).to_have_text("The gateway is not answering")
    page.unroute_all(behavior="ignoreErrors")
    expect(page.locator("#chosen-actions .error")).to_be_empty()


def check_a_receipt(page: Page) -> None:
    page.locator("#history li").last.get_by_role("button", name="Check the receipt").click()
    expect(page.locator("#verdict")).to_contain_text(re.compile("^Valid.*by m0.*sealed in epoch"))


def spoil_the_receipt(page: Page) -> None:
    page.get_by_role("button", name="Change one bit").click()
    expect(page.locator("#verdict")).to_contain_text("Not valid")


def restart_the_liar(page: Page) -> None:
    order(page, "s1-4", "Restart as honest")
    expect(page.locator("#s1-4")).not_to_have_attribute("data-marked", "")
    expect(page.locator("#s1-4")).to_have_attribute("data-look", "liar")
    for place in "#chosen-text", "#liars":
        expect(page.locator(place)).to_contain_text(re.compile("stays red.*amend the charter"))


def main(address: str, screenshot: str | None = None) -> None:
    with browsing(address) as page:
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
        restart_the_liar(page)
        miss_an_order(page)


if __name__ == "__main__":
    main(*sys.argv[1:])
