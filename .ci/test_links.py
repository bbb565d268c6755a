"""Every link in the documents leads to a file, and to a heading if it names one. The journal's are not kept up."""

import re
import subprocess
import unittest
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]


def prose(page: Path) -> str:
    return re.sub(r"```.*?```", "", page.read_text(), flags=re.DOTALL)


def anchors(page: Path) -> set[str]:
    headings = re.findall(r"^#+ (.*)", prose(page), re.MULTILINE)
    return {re.sub(r"[^\w\- ]", "", heading.lower()).replace(" ", "-") for heading in headings}


def broken_links(page: Path) -> list[str]:
    broken = []
    for link in re.findall(r"\]\(([^): ]+)\)", re.sub(r"`[^`\n]*`", "", prose(page))):
        path, _, anchor = link.partition("#")
        target = page.parent / path if path else page
        if not target.exists() or (anchor and target.suffix == ".md" and anchor not in anchors(target)):
            broken.append(f"{page.relative_to(ROOT)}: {link}")
    return broken


class Links(unittest.TestCase):
    def test_no_link_is_broken(self) -> None:
        pages = subprocess.check_output(["git", "ls-files", "*.md", ":!journal"], cwd=ROOT, text=True).split()
        self.assertIn("README.md", pages)
        self.assertEqual([link for page in pages for link in broken_links(ROOT / page)], [])
