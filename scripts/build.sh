#!/bin/sh
# Usage: build.sh FOLDER TARGETS [CMAKE_OPTION...]. The options apply when the folder is new.
set -eu

folder=$1
targets=$2
shift 2
if [ ! -f "$folder/build.ninja" ]; then
  cmake -S . -B "$folder" -G Ninja --log-level=WARNING \
    -DCMAKE_BUILD_TYPE=Release \
    -DCMAKE_PREFIX_PATH="$ENVIRONMENT" \
    -DCMAKE_C_COMPILER="$ENVIRONMENT/bin/x86_64-conda-linux-gnu-gcc" \
    -DCMAKE_CXX_COMPILER="$ENVIRONMENT/bin/x86_64-conda-linux-gnu-g++" \
    -DCMAKE_CXX_COMPILER_LAUNCHER="$(realpath "$(dirname "$0")")/compile.sh" \
    -DCMAKE_LINKER_TYPE=MOLD "$@"
fi
# shellcheck disable=SC2086
ninja -C "$folder" $targets
