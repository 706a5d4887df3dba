"""Looks up claims in the console. Claim 1 was paid, corrected and reversed, and 2 is approved.

console_claims.py ADDRESS FIRST_CLAIM
"""

import re
import sys

from browser import PHONE, browsing
from playwright.sync_api import expect

address, first = sys.argv[1:]
with browsing(address, PHONE) as page:
    history, verdict = page.locator("#history"), page.locator("#verdict")
    page.goto(address)
    expect(page.locator("#arrivals button")).to_have_count(2)
    page.get_by_label("A claim's key").fill(first)
    page.keyboard.press("Enter")
    expect(history.get_by_role("heading")).to_have_text("Claim 1 is reversed")
    expect(history).to_contain_text(first)
    titles = ["Submitted", "Adjudicated", "Paid", "Voided", "Reversed"]
    expect(history.locator("li b")).to_have_text(titles)
    expect(history.locator("li").nth(2)).to_contain_text("$1200.00 from m0 to m7")
    dated = re.compile(r"^\d{4}-\d\d-\d\d at \d\d:\d\d:\d\d UTC, by m[07]")
    expect(history.locator("li .muted")).to_have_text([dated] * len(titles))

    page.get_by_role("button", name="Check the receipt").nth(2).click()
    expect(verdict).to_contain_text(re.compile("^Valid.*by m0.*This is about payment/"))
    expect(verdict).to_be_in_viewport()

    history.get_by_role("button", name="claim 2").press("Enter")
    expect(history.get_by_role("heading")).to_have_text("Claim 2 is approved")
    expect(history.locator("li b")).to_have_text(["Corrected", "Adjudicated"])
    expect(history).to_contain_text("It replaces claim 1.")
    expect(history).to_contain_text("insurer owes $900.00")
    expect(history).not_to_contain_text("$1200.00")
    expect(history).to_be_focused()
    expect(verdict).to_be_empty()
    expect(page.get_by_label("Proof")).to_be_empty()

    page.get_by_label("A claim's key").fill(first)
    expect(history).to_have_text("Choose a claim to see its history.")
