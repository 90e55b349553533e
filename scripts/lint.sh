#!/usr/bin/env bash
# Usage: lint.sh BUILD_FOLDER [COMMIT], or lint.sh --fix. Every check runs even if an earlier one
# fails. Given a commit, clang-tidy reads only what has changed since.
set -uo pipefail

mapfile -t sources < <(find src tools tests experiments -name '*.cc' -o -name '*.h')
if [ "$1" = --fix ]; then
  clang-format -i "${sources[@]}" && ruff check --fix-only . && ruff format . &&
    npm --prefix web run --silent format
  exit
fi

failed=()
check() {
  echo "== $1"
  "${@:2}" || failed+=("$1")
}
check includes python tools/lint/layers.py
check clang-format clang-format --dry-run --Werror "${sources[@]}"
check ruff-format ruff format --check --quiet .
check ruff ruff check --quiet .
check mypy mypy
check web npm --prefix web run --silent lint
check clang-tidy python tools/lint/tidy.py "$@"
if [ ${#failed[@]} -gt 0 ]; then
  echo "Failed: ${failed[*]}" >&2
  exit 1
fi
