"""The dashboard and the report of a ledger that is built in memory, in one shared browser."""

import asyncio
from datetime import UTC, datetime

import httpx
import pytest

from ringvet.consortium.status import ClusterStatus, summarize_progress
from ringvet.dashboard.page import render_page
from ringvet.dashboard.server import RingFollower, create_app
from ringvet.protocol.status import Activity, ReplicaStatus
from ringvet.protocol.summary import LedgerSummary
from tests.support.browser import TIMEOUT_MILLISECONDS, open_browser_page, run_outside_event_loop
from tests.support.vetting_policy import SETTINGS

URL = "http://localhost/"
"""Requests for it are answered in this process, without a socket."""
VIEWPORT_HEIGHT = 800
VIEWPORTS = pytest.mark.parametrize("page", [1280, 390], indirect=True)


@pytest.fixture(scope="module")
def browser():
    with open_browser_page() as page:
        yield page.context.browser


@pytest.fixture
def page(browser, request):
    """A page whose timers never fire. It fails the test on a script error or a dialog."""
    viewport = {"width": getattr(request, "param", 1280), "height": VIEWPORT_HEIGHT}
    problems = []
    with browser.new_page(viewport=viewport) as page:
        page.set_default_timeout(TIMEOUT_MILLISECONDS)
        page.clock.pause_at(datetime(2100, 1, 1, tzinfo=UTC))
        page.on("pageerror", lambda error: problems.append(error))
        page.on("dialog", lambda dialog: (problems.append(dialog.message), dialog.dismiss()))
        yield page
    assert problems == []


def summarize_ring(ring, policy="ringvet"):
    summary = LedgerSummary()
    for entry in ring.entries:
        summary.add_entry(entry)
    summary.state.settings = SETTINGS.model_copy(update={"policy": policy}).model_dump_json()
    return summary


def create_status(ring, lost_checkpoint_ids=(), **fields):
    leader = ReplicaStatus(
        name="replica-0",
        is_leader=True,
        is_ready=True,
        ledger_length=ring.state.length,
        connected_banks=ring.banks,
        missing_object_count=0,
        lost_checkpoint_ids=lost_checkpoint_ids,
        activity=Activity(awaiting="an event"),
    )
    return ClusterStatus(
        phase="running",
        progress=summarize_progress(ring.state),
        leader=leader.name,
        activity=leader.activity,
        deadline=None,
        disconnected_banks=(),
        replicas={leader.name: leader},
    ).model_copy(update=fields)


def serve_summary(page, summary, status=None):
    """Answer page's requests as the dashboard does, or without status with the report."""
    follower = RingFollower()
    follower.summary, follower.get_status = summary, lambda: status
    transport = httpx.ASGITransport(create_app(follower, "localhost", None))

    async def fetch_page(url):
        async with httpx.AsyncClient(transport=transport, trust_env=False) as client:
            return await client.get(url)

    def answer_request(route):
        if status is None:
            return route.fulfill(body=render_page(summary), content_type="text/html")
        reply = run_outside_event_loop(asyncio.run, fetch_page(route.request.url))
        return route.fulfill(status=reply.status_code, body=reply.text, content_type="text/html")

    page.unroute_all()
    page.route("**", answer_request)


def load_page(page, ring, status=None, policy="ringvet", path=""):
    """Show a live page of ring, or without status its report."""
    serve_summary(page, summarize_ring(ring, policy), status)
    page.goto(URL + path)


def refresh_page(page, ring, **status_fields):
    """Run the page's periodic refresh once, with the present state of ring."""
    serve_summary(page, summarize_ring(ring), create_status(ring, **status_fields))
    page.evaluate("refreshPage()")
    assert page.is_hidden("#stale")


def is_on_first_screen(page, selector):
    box, width = page.locator(selector).bounding_box(), page.viewport_size["width"]
    is_inside = box["y"] + box["height"] <= VIEWPORT_HEIGHT and box["x"] + box["width"] <= width
    return is_inside and page.evaluate("scrollY + document.documentElement.scrollWidth") == width


def get_figure(page, label):
    return page.locator("dl div:visible", has_text=label).locator("dd").inner_text()
