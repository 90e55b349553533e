#!/bin/sh
# Usage: compile.sh COMPILER ARGUMENT... Runs it through ccache.
set -eu

export CCACHE_DEPEND=1 CCACHE_PCH_EXTSUM=1
export CCACHE_SLOPPINESS=pch_defines,time_macros

previous=
for argument; do
  [ "$previous" != -o ] || output=$argument
  previous=$argument
done
[ "${output##*.}" = gch ] || exec ccache "$@"

# GCC never writes the same precompiled header twice, so ccache is told to know one by its sources.
rm -f "$output" "$output.sum"
ccache "$@"
sed '1s/^[^:]*://; s/\\$//' "$output.d" | xargs cat | sha256sum > "$output.sum"
