"""What the console shows when things go wrong.

console_faults.py SCENE ADDRESS [ARGUMENT]...
"""

import base64
import os
import re
import signal
import sys
from collections.abc import Callable

from browser import PHONE, browsing
from playwright.sync_api import Page, expect

ALL_WELL = "Every replica is serving"


def hung_gateway(page: Page, pid: str) -> None:
    summary = page.locator("#summary")
    expect(summary).to_have_text(ALL_WELL)
    os.kill(int(pid), signal.SIGSTOP)
    expect(summary).to_have_text("The gateway is not answering")
    expect(page.locator("main")).to_have_class("stale")
    page.locator("#liars").scroll_into_view_if_needed()
    expect(summary).to_be_in_viewport()
    os.kill(int(pid), signal.SIGCONT)
    expect(summary).to_have_text(ALL_WELL)
    expect(page.locator("main")).not_to_have_class("stale")

    page.context.set_offline(True)
    page.get_by_label("Proof").fill("AAAA")
    page.get_by_role("button", name="Check", exact=True).click()
    expect(page.locator("#verdict")).to_have_text("Not checked. The gateway is not answering")


def broken_proofs(page: Page, proof: str) -> None:
    def check(text: str, button: str, verdict: str) -> None:
        page.get_by_label("Proof").fill(text)
        expect(page.locator("#verdict")).to_be_empty()
        page.get_by_role("button", name=button, exact=True).click()
        expect(page.locator("#verdict")).to_contain_text(verdict)

    check(f" {proof[:60]} {proof[60:]} ", "Check", "Valid. Transaction")
    expect(page.locator("#verdict")).to_contain_text("nothing else on this page")
    for _ in range(2):
        with page.expect_response("**/v1/verify") as checked:
            page.get_by_role("button", name="Change one bit").click()
        assert not checked.value.json().get("valid")
    check(base64.b64decode(proof).decode(errors="replace"), "Check", "base64 FILE")
    for text in proof[1:], proof[:-1], proof[:-8], f"“{proof}”":
        for button in "Check", "Change one bit":
            check(text, button, "This is not a whole proof")


def expired_token(page: Page, expired: str, renewed: str) -> None:
    summary, why = page.locator("#summary"), page.locator("#sign-in-error")
    expect(summary).to_have_text(ALL_WELL)
    # So that no clock decides when it expires, an expired one takes its place on the way.
    headers = {"authorization": f"Bearer {expired}"}
    page.route("**/v1/**", lambda it: it.continue_(headers=it.request.headers | headers))
    expect(why).to_contain_text("the token has expired")
    expect(page.get_by_label("Token")).to_be_focused()
    expect(page.locator("main")).to_be_hidden()
    expect(summary).to_be_hidden()
    page.unroute_all(behavior="ignoreErrors")

    page.get_by_label("Token").fill("“pasted”")
    page.keyboard.press("Enter")
    expect(why).to_contain_text("not a token")

    # Only the fragment differs, so the browser loads nothing by itself.
    page.goto(f"{page.url}#token={renewed}")
    expect(summary).to_be_visible()
    expect(summary).to_have_text(ALL_WELL)
    assert renewed not in page.url


def stopped_seals(page: Page) -> None:
    """Shard 1 is down, and holds up a transaction that shard 0 has voted for."""
    for row, words in zip(range(2), ["seals stopped", "no quorum"], strict=True):
        margin = page.locator("td.margin").nth(row)
        expect(margin).to_have_text(words)
        expect(margin).to_have_attribute("data-look", "bad")
        box = margin.bounding_box()
        assert box and box["x"] + box["width"] <= PHONE["width"], box
    expect(page.locator("#stoppages")).to_contain_text("waits for the vote of s1-")
    expect(page.locator("#stoppages")).to_contain_text("Ask the operators to bring back s1-0 (")
    expect(page.locator("#margins")).to_contain_text("0 of 2 shards can take another fault")
    assert page.evaluate("document.documentElement.scrollWidth") <= PHONE["width"]


def cut_off(page: Page) -> None:
    """Half of the only shard is down."""
    expect(page.locator("#s0-5")).to_have_attribute("data-look", "isolated")
    expect(page.locator("#stoppages")).to_contain_text(
        re.compile(r"bring back s0-0 .*s0-2 \S+ and see")
    )


SCENES: list[Callable[..., None]] = [
    hung_gateway,
    broken_proofs,
    expired_token,
    stopped_seals,
    cut_off,
]

scene, address, *arguments = sys.argv[1:]
with browsing(address, PHONE) as page:
    page.goto(address)
    {it.__name__: it for it in SCENES}[scene](page, *arguments)
