"""Keeps the manual true: runs its marked examples, and checks every command line and link in it.

A block is marked by the line `<!-- run -->` just above it. A page's marked blocks run in order in one empty
folder, and its Python blocks share their variables.
"""

import functools
import re
import sys
from pathlib import Path

import pytest

from tests.interfaces.support import BUILD, PATIENCE_S, ROOT, SHEAF, run

PATTERNS = ("*.md", "docs/**/*.md", "bench/**/*.md", "src/*/README.md", "tests/*/README.md")
PAGES = sorted(page for pattern in PATTERNS for page in ROOT.glob(pattern))
BLOCK = re.compile(r"^(<!-- run -->\n+)?```(\w*)\n(.*?)^```$", re.MULTILINE | re.DOTALL)
COMMAND = re.compile(r"(?:^|[(|&;]) *(?:\S*/)?(sheaf(?:-bench)?) +([a-z][^\n|#;&)]*)", re.MULTILINE)


def name_of(page: Path) -> str:
    return str(page.relative_to(ROOT))


def marked_blocks(page: Path) -> list[tuple[str, str]]:
    return [(language, code) for mark, language, code in BLOCK.findall(page.read_text()) if mark]


@pytest.mark.parametrize("page", [page for page in PAGES if marked_blocks(page)], ids=name_of)
def test_marked_examples_run(page: Path, tmp_path: Path) -> None:
    script = ["import subprocess as _subprocess"]
    for language, code in marked_blocks(page):
        assert language in ("sh", "python")
        shell = f"_subprocess.run(['bash', '-euo', 'pipefail', '-c', {code!r}], check=True)"
        script.append(code if language == "python" else shell)
    try:
        run(sys.executable, "-c", "\n".join(script), cwd=tmp_path, timeout=5 * PATIENCE_S)
    finally:
        for client_file in tmp_path.rglob("client.toml"):
            if (client_file.parent / "logs").is_dir():
                run(SHEAF, "cluster", "down", "--dir", client_file.parent)


@functools.cache
def help_of(program: str, *subcommands: str) -> str:
    return run(BUILD / program, *subcommands, "--help")


@pytest.mark.parametrize("page", PAGES, ids=name_of)
def test_commands_and_flags_exist(page: Path) -> None:
    shell = "\n".join(code for _, language, code in BLOCK.findall(page.read_text()) if language == "sh")
    for program, arguments in COMMAND.findall(re.sub(r"#.*", "", shell).replace("\\\n", " ")):
        path: list[str] = []
        for word in arguments.split():
            subcommands = help_of(program, *path).partition("Subcommands:")[2]
            if not subcommands:
                break
            assert word in re.findall(r"^  (\S+)", subcommands, re.MULTILINE), f"{program} {arguments}"
            path.append(word)
        known = re.findall(r"--[\w-]+", help_of(program, *path))
        assert set(re.findall(r"(?<!\S)--[\w-]+", arguments)) <= set(known), f"{program} {arguments}"


def prose(page: Path) -> str:
    return BLOCK.sub("", page.read_text())


def anchors(page: Path) -> set[str]:
    headings = re.findall(r"^#+ (.*)", prose(page), re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def test_links_resolve() -> None:
    broken = []
    for page in [*PAGES, *ROOT.glob("journal/**/*.md"), *ROOT.glob("experiments/**/*.md")]:
        for path, anchor in re.findall(r"\]\(([^)#:]*)(?:#([^)]*))?\)", prose(page)):
            target = page.parent / path if path else page
            if not target.exists() or (anchor and anchor not in anchors(target)):
                broken.append(f"{name_of(page)}: {path}#{anchor}")
    assert broken == []


def test_the_readme_lists_or_counts_every_known_issue() -> None:
    row = re.compile(r"(?m)^\| (?!Trigger )")
    _, plain, others = (ROOT / "docs/reference/known-issues.md").read_text().split("\n## ", 2)
    readme = (ROOT / "README.md").read_text().partition("## Known issues")[2]
    assert len(re.findall(r"(?m)^- ", readme)) == len(row.findall(plain))
    assert f"these and {len(row.findall(others))} others" in readme


def test_the_programs_have_the_changelogs_newest_number_and_no_earlier_release_has_it() -> None:
    newest, *earlier = re.findall(r"(?m)^## (\d+\.\d+\.\d+)", (ROOT / "CHANGELOG.md").read_text())
    assert run(SHEAF, "--version").split()[1] == newest
    assert newest not in earlier
