"""Runs clang-tidy on the sources that a build knows, and remembers which have passed.

A pass holds until the source, a project header that it reaches, its options, the checks or the
environment changes. Checkouts share the record, which is in the user's cache folder.
"""

import argparse
import functools
import hashlib
import json
import os
import re
import shlex
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
PASSED = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache") / "shellcube" / "tidy"
PRECOMPILED = ROOT / "cmake" / "precompiled.h"
SETTINGS = (ROOT / ".clang-tidy", ROOT / "environment.yml", PRECOMPILED)
# GCC's precompiled header and output, and an option that would not fit Clang's precompiled header.
GCC_ONLY = re.compile(r" (-include \S*cmake_pch\S*|-fpch-preprocess|-fwrapv|-o .*)")


@functools.cache
def digest(path: Path) -> str:
    return hashlib.sha256(path.read_bytes()).hexdigest()


@functools.cache
def includes(path: Path, folders: tuple[Path, ...]) -> list[Path]:
    names = re.findall(r'^#include "(.+)"', path.read_text(), re.MULTILINE)
    places = (folder / name for name in names for folder in (path.parent, *folders))
    return [place.resolve() for place in places if place.exists()]


@dataclass
class Source:
    path: Path
    options: list[str]
    build: Path
    uses_precompiled: bool

    @functools.cached_property
    def reached(self) -> set[Path]:
        folders = (self.build / "generated", *(Path(o[2:]) for o in self.options if o[:2] == "-I"))
        found, waiting = {self.path}, [self.path]
        while waiting:
            new = set(includes(waiting.pop(), folders)) - found
            found |= new
            waiting += new
        return found

    @functools.cached_property
    def record(self) -> Path:
        options = " ".join(self.options).replace(str(ROOT), "")
        contents = sorted(digest(path) for path in (*self.reached, *SETTINGS))
        return PASSED / hashlib.sha256(" ".join([options, *contents]).encode()).hexdigest()


def read_sources(build: Path) -> list[Source]:
    sources = []
    for entry in json.loads((build / "compile_commands.json").read_text()):
        path = Path(entry["file"])
        if not path.is_relative_to(build):
            compiler, *options = shlex.split(GCC_ONLY.sub("", entry["command"]))
            target = Path(compiler).name.removesuffix("-g++")
            sysroot = Path(compiler).parents[1] / target / "sysroot"
            options += [f"--target={target}", f"--sysroot={sysroot}", "-Wno-unknown-warning-option"]
            sources.append(Source(path, options, build, "cmake_pch" in entry["command"]))
    return sources


def affected(sources: list[Source], base: str) -> list[Source]:
    """The changed sources, and for each changed header at least one source that reaches it."""
    names = subprocess.check_output(["git", "diff", "--name-only", "--merge-base", base], text=True)
    names += subprocess.check_output(["git", "ls-files", "-o", "--exclude-standard"], text=True)
    changed = {ROOT / name for name in names.splitlines()}
    chosen = [source for source in sources if source.path in changed]
    for path in sorted(changed):
        users = [source for source in sources if path in source.reached]
        if users and not any(path in source.reached for source in chosen):
            chosen.append(min(users, key=lambda source: len(source.reached)))
    return chosen


def precompile(plainest: Source) -> Path:
    """Every source has at least the options of `plainest`, so the result fits them all."""
    output = plainest.build / "tidy.pch"
    inputs = (*SETTINGS, plainest.build / "compile_commands.json")
    if not output.exists() or any(p.stat().st_mtime > output.stat().st_mtime for p in inputs):
        options = [*plainest.options, "-fpch-instantiate-templates", "-xc++-header"]
        subprocess.run(["clang++-22", *options, PRECOMPILED, "-o", output], check=True)
    return output


def passes(source: Source, header: Path) -> bool:
    command = ["nice", "clang-tidy", "--quiet", "--experimental-custom-checks", str(source.path)]
    command += ["--", *source.options]
    command += ["-include-pch", str(header)] if source.uses_precompiled else []
    result = subprocess.run(command, capture_output=True, text=True)
    if result.returncode == 0:
        source.record.touch()
    else:
        print(result.stdout + result.stderr, flush=True)
    return result.returncode == 0


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("build", type=Path)
    parser.add_argument("base", nargs="?", help="check only what has changed since this commit")
    arguments = parser.parse_args()

    sources = read_sources(arguments.build.resolve())
    wanted = affected(sources, arguments.base) if arguments.base else sources
    due = [source for source in wanted if not source.record.exists()]
    print(f"{len(due)} sources to check; {len(wanted) - len(due)} have passed before", flush=True)
    if not due:
        return 0
    PASSED.mkdir(parents=True, exist_ok=True)
    header = precompile(next(s for s in sources if s.path == ROOT / "src/base/error.cc"))
    due.sort(key=lambda source: -source.path.stat().st_size)
    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        results = list(pool.map(lambda source: passes(source, header), due))
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main())
