#!/bin/bash
# Usage: run.sh PROGRAM [ARGUMENT...], from the checkout. Builds PROGRAM.cc against the libraries in
# build/, and runs it.
set -euo pipefail
program=$(mktemp)
trap 'rm "$program"' EXIT
export PKG_CONFIG_PATH=.env/lib/pkgconfig
read -ra libraries <<<"$(.env/bin/pkg-config --libs protobuf libxxhash libcurl openssl spdlog libzstd libhwy)"
.env/bin/x86_64-conda-linux-gnu-g++ -std=c++23 -O2 -Isrc -Ibuild/generated -I.env/include \
  "experiments/placement/$1.cc" src/allocator/new_delete.cc -o "$program" -Wl,-rpath,"$PWD/.env/lib" \
  -Wl,--start-group build/src/{controller,cluster,net,cube,query,fragment,schema,base,proto}/*.a \
  -Wl,--end-group "${libraries[@]}" -lmimalloc
"$program" "${@:2}"
