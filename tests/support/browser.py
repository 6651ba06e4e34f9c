"""Opens the dashboard or a report in Chromium."""

import os
import shutil
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import pytest
from playwright.sync_api import expect, sync_playwright

TIMEOUT_MILLISECONDS = 120_000


@contextmanager
def open_browser_page():
    executable = shutil.which("chromium") or shutil.which("chromium-browser")
    if not executable and not os.environ.get("CI"):
        pytest.skip("needs chromium on PATH")
    with sync_playwright() as playwright:
        yield playwright.chromium.launch(executable_path=executable).new_page()


def run_in_browser(scenario):
    """Run scenario(page), and fail on a script error, a dialog or a request to another origin."""
    problems, urls = [], set()
    with open_browser_page() as page:
        expect.set_options(timeout=TIMEOUT_MILLISECONDS)
        page.on("pageerror", lambda error: problems.append(error))
        page.on("dialog", lambda dialog: problems.append(dialog.message))
        page.on(
            "console", lambda item: "Security Policy" in item.text and problems.append(item.text)
        )
        page.on("request", lambda request: urls.add(request.url))
        scenario(page)
        assert urls == {page.url}
    assert problems == []


def run_outside_event_loop(function, *arguments):
    """Playwright keeps an event loop running on this thread."""
    with ThreadPoolExecutor() as executor:
        return executor.submit(function, *arguments).result()
