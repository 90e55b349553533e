#!/bin/sh
# Usage: earlier.sh FOLDER. Builds earlier releases from this repository's history, and installs
# each in FOLDER/VERSION for the tests of the upgrade. It is quick when that has been done.
set -eu

top=$PWD
folder=$(realpath -m "$1")

build() (
  prefix=$folder/$1
  work=$folder/source-$1
  [ "$(cat "$prefix.commit" 2> /dev/null)" != "$2" ] || exit 0
  rm -rf "$prefix" "$work"
  mkdir -p "$work"
  git archive --output "$work/source.tar" "$2"
  cd "$work"
  tar -xf source.tar
  # It is asked little, so the time to build it matters more than its speed.
  "$top/scripts/build.sh" build programs -DCMAKE_CXX_FLAGS_RELEASE='-Og -DNDEBUG' \
    -DCMAKE_PROJECT_INCLUDE="$top/cmake/earlier.cmake"
  python packaging/bundle.py install build "$prefix"
  cd ..
  rm -rf "$work"
  echo "$2" > "$prefix.commit"
)

build 0.2.0 4d55e5e
build 0.3.0 4623d59
build 0.3.1 23d6951
build 0.4.0 1ca5c903
build 0.4.1 a7d83d4d
