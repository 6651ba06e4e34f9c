"""Every link between the Markdown files, and every page that the code names, exists."""

import re
from functools import cache
from pathlib import Path

ROOT = Path(__file__).parents[2]
CODE_DIRECTORIES = ("benchmarks", "deploy", "examples", "scripts", "src", "tests")


@cache
def read_prose(path):
    return re.sub(r"^```.*?^```", "", path.read_text("utf-8"), flags=re.DOTALL | re.MULTILINE)


def list_anchors(path):
    headings = re.findall(r"^#+ (.*)$", read_prose(path), re.MULTILINE)
    return [re.sub(r"[^\w\- ]", "", heading.lower()).replace(" ", "-") for heading in headings]


def is_link_valid(base_path, link):
    name, _, anchor = link.partition("#")
    target = base_path.parent / name if name else base_path
    return target.exists() and (not anchor or anchor in list_anchors(target))


def list_files(directories, pattern):
    return [path for name in directories for path in (ROOT / name).rglob(pattern)]


def test_markdown_links_resolve():
    paths = [*ROOT.glob("*.md"), *list_files(("docs", "journal", *CODE_DIRECTORIES), "*.md")]
    links = [
        (path, link)
        for path in paths
        for link in re.findall(r"\]\((?!https?:)([^)\s]+)\)", read_prose(path))
    ]

    assert len(links) > 100
    assert [(path.name, link) for path, link in links if not is_link_valid(path, link)] == []


def test_pages_that_the_code_names_exist():
    links = [
        (path, link)
        for path in list_files(CODE_DIRECTORIES, "*.py")
        for link in re.findall(
            r"\b(?:docs|journal)/[\w/-]+\.md(?:#[\w-]+)?", path.read_text("utf-8")
        )
    ]

    assert links
    broken = [item for item in links if not is_link_valid(ROOT / "README.md", item[1])]
    assert [(path.name, link) for path, link in broken] == []


def test_journal_index_lists_every_design_decision():
    index = read_prose(ROOT / "journal" / "README.md")
    names = {path.name for path in (ROOT / "journal").glob("*.md")} - {"README.md"}

    assert {name for name in names if f"]({name})" not in index} == set()
