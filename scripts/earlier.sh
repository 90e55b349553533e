#!/bin/sh
# Usage: earlier.sh FOLDER. Builds the last release from this repository's history, and installs it
# in FOLDER/prefix for the tests of the upgrade. It is quick when that has been done.
set -eu

release=4d55e5e  # 0.2.0
folder=$(realpath -m "$1")
[ "$(cat "$folder/installed" 2> /dev/null)" != $release ] || exit 0

rm -rf "$folder"
mkdir -p "$folder/source"
git archive --output "$folder/source.tar" $release
cd "$folder/source"
tar -xf ../source.tar
# It is asked little, so the time to build it matters more than its speed.
scripts/build.sh build programs -DCMAKE_CXX_FLAGS_RELEASE='-Og -DNDEBUG'
python packaging/bundle.py install build ../prefix
cd ..
rm -rf source source.tar
echo $release > installed
