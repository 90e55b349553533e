"""Gathers the programs and all that they need into one folder that runs from any path."""

import argparse
import json
import os
import platform
import re
import shutil
import subprocess
import sys
import zlib
from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
ENVIRONMENT = Path(sys.prefix).resolve()
MANIFEST = "share/shellcube/manifest.json"

C_LIBRARY = re.compile(r"lib(c|m|mvec|dl|rt|pthread|resolv|util)\.so|.*ld-linux")

# A conda package is built under a prefix of 255 bytes, which installing overwrites with the
# environment's, padding each path with zeros. PostgreSQL finds its files from its own path only if
# the prefix has its first length, which the compiler built in. So each path gets that length back,
# under a prefix that leads nowhere.
NOWHERE = b"/nonexistent/".ljust(255, b"_")
PREFIX = os.fsencode(ENVIRONMENT)
INSTALLED_PATH = re.compile(re.escape(PREFIX) + rb"([/\w.-]*)\0{%d}" % (len(NOWHERE) - len(PREFIX)))

# The time zones' path is used as it stands. PostgreSQL always runs in its data folder, and the
# gateway puts a link to the bundle's time zones beside that.
BUILT_TIME_ZONES = NOWHERE + b"/share/zoneinfo\0"
BUNDLED_TIME_ZONES = b"../zoneinfo".ljust(len(BUILT_TIME_ZONES), b"\0")

Files = dict[str, Path]  # From a path in the bundle to its source.


def output_of(*command: str | Path) -> str:
    return subprocess.run(command, check=True, capture_output=True, text=True).stdout


def is_program(path: Path) -> bool:
    with path.open("rb") as file:
        return file.read(4) == b"\x7fELF"


def tree(folder: Path, place: str) -> Files:
    found = (path for path in folder.rglob("*") if path.is_file())
    return {f"{place}/{path.relative_to(folder)}": path for path in found}


def packages() -> Iterator[tuple[str, str, set[str]]]:
    """Each installed package's name, description and files."""
    for path in sorted(ENVIRONMENT.glob("conda-meta/*.json")):
        record = json.loads(path.read_text())
        description = f"{record['name']} {record['version']}: {record.get('license', 'unknown')}"
        yield record["name"], description, set(record["files"])


def postgres_files() -> Files:
    names = [n for name, _, files in packages() if name in ("postgresql", "libpq") for n in files]
    wanted = re.compile(
        r"bin/(postgres|initdb|psql)|lib/(?!llvm|lib[pe])[^/]+\.so|share/(?!doc|man|loc).*"
    )
    files = {name: ENVIRONMENT / name for name in names if wanted.fullmatch(name)}
    return files | tree(ENVIRONMENT / "share/zoneinfo", "share/zoneinfo")


def libraries(programs: Iterable[Path]) -> Files:
    """What they load from the environment. Only the C library comes from the machine."""
    listing = output_of("ldd", *programs)
    found = {name: Path(path).resolve() for name, path in re.findall(r"(\S+) => (/.*) \(", listing)}
    wanted = {name: path for name, path in found.items() if not C_LIBRARY.match(name)}
    if strays := [str(path) for path in wanted.values() if not path.is_relative_to(ENVIRONMENT)]:
        sys.exit(f"error: {', '.join(strays)} came from outside .env. Unset LD_LIBRARY_PATH.")
    return {f"lib/{name}": path for name, path in wanted.items()}


def contents(build: Path) -> Files:
    files = postgres_files()
    files |= {f"bin/{path.name}": path for path in build.glob("bin/shellcube*")}
    files["lib/shellcube.so"] = build / "lib/shellcube.so"
    files |= libraries(path for path in files.values() if is_program(path))
    files["bin/etcd"] = ENVIRONMENT / "bin/etcd"  # Statically linked.
    for folder in ("share/extension", "share/explorer"):
        files |= tree(build / folder, folder)
    files |= tree(ROOT / "docs", "share/shellcube/docs")
    for folder in ("systemd", "prometheus", "grafana"):
        files |= tree(ROOT / "packaging" / folder, f"share/shellcube/{folder}")
    for name in ("README.md", "CHANGELOG.md", "LICENSE"):
        files[f"share/shellcube/{name}"] = ROOT / name
    return files


def notices(files: Files) -> str:
    used = {
        str(path.relative_to(ENVIRONMENT))
        for path in files.values()
        if path.is_relative_to(ENVIRONMENT)
    }
    lines = [description for _, description, names in packages() if names & used]
    lines.append("The libraries of the explorer's page are in share/explorer/THIRD-PARTY.md.")
    return "\n".join(["These conda-forge packages are included, under their own licences.", *lines])


def relocate(program: Path) -> None:
    if program.name.startswith("shellcube"):
        output_of("x86_64-conda-linux-gnu-strip", "--strip-debug", program)
        output_of("patchelf", "--force-rpath", "--set-rpath", "$ORIGIN/../lib", program)
        return
    code = INSTALLED_PATH.sub(NOWHERE + rb"\1", program.read_bytes())
    if program.name == "postgres" and BUILT_TIME_ZONES not in code:
        sys.exit("error: this PostgreSQL doesn't name its time zones as expected")
    program.write_bytes(code.replace(BUILT_TIME_ZONES, BUNDLED_TIME_ZONES))
    if program.name.startswith(("libstdc++", "libgcc_s", "libatomic")):
        output_of("x86_64-conda-linux-gnu-strip", "--strip-debug", program)


def place(source: Path, target: Path) -> None:
    """Replaces the file in one step, so members that are running keep the old one."""
    staged = target.parent / ".staged" / target.name
    staged.parent.mkdir(parents=True, exist_ok=True)
    shutil.copyfile(source, staged)
    if is_program(staged):
        relocate(staged)
        staged.chmod(0o755)
    staged.replace(target)


def assemble(build: Path, bundle: Path) -> None:
    """Copies only what has changed since the last time."""
    files = contents(build)
    method = zlib.crc32(Path(__file__).read_bytes())
    stamps = {
        n: [method, path.stat().st_size, path.stat().st_mtime_ns] for n, path in files.items()
    }
    manifest = bundle / MANIFEST
    earlier = json.loads(manifest.read_text()) if manifest.exists() else {}
    stale = [n for n in files if earlier.get(n) != stamps[n] or not (bundle / n).exists()]
    with ThreadPoolExecutor() as pool:
        list(pool.map(lambda name: place(files[name], bundle / name), stale))
    for name in earlier.keys() - files.keys():
        (bundle / name).unlink(missing_ok=True)
    for folder in list(bundle.rglob(".staged")):
        shutil.rmtree(folder)
    (bundle / "share/shellcube/THIRD-PARTY").write_text(notices(files) + "\n")
    manifest.write_text(json.dumps(stamps))


def install(build: Path, prefix: Path) -> None:
    """The bundle has a folder of its own, so that its libraries shadow nobody else's."""
    assemble(build, prefix / "lib/shellcube")
    (prefix / "bin").mkdir(exist_ok=True)
    for name in ("shellcube", "shellcube-generate", "shellcube-workload", "shellcube-drive"):
        link = prefix / "bin" / name
        link.unlink(missing_ok=True)
        link.symlink_to(f"../lib/shellcube/bin/{name}")
    print(f"Installed {prefix / 'bin/shellcube'}")


def dist(build: Path, folder: Path) -> None:
    version = output_of(build / "bin/shellcube", "--version").strip()
    name = f"shellcube-{version}-linux-{platform.machine()}"
    assemble(build, folder / name)
    archive = folder / f"{name}.tar.gz"
    output_of("tar", "--owner=0", "--group=0", "-czf", archive, "-C", folder, name)
    print(f"Made {archive}, {archive.stat().st_size / 1e6:.0f} MB")


def main() -> None:
    actions = {"install": install, "dist": dist}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("action", choices=actions)
    parser.add_argument("build", type=Path)
    parser.add_argument("folder", type=Path)
    arguments = parser.parse_args()
    os.umask(0o022)
    try:
        actions[arguments.action](arguments.build.resolve(), arguments.folder.expanduser())
    except PermissionError as error:
        sys.exit(f"error: cannot write {error.filename}. Choose a PREFIX that you can write.")


if __name__ == "__main__":
    main()
