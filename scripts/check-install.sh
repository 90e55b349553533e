#!/bin/sh
# Usage: check-install.sh GIT_URL. Installs from a clone, and from the bundle that the clone makes.
# Then it deletes the clone, its environment included, and runs the demo and the tutorial on each.
set -eu

top=$(mktemp -d)
trap 'rm -rf "$top"' EXIT
trap 'exit 1' INT TERM
chmod 755 "$top"
git clone --quiet "$1" "$top/checkout"
CCACHE_BASEDIR="$top/checkout" MAKEFLAGS='' make -C "$top/checkout" install dist PREFIX="$top/installed"
mkdir "$top/unpacked"
tar -xf "$top"/checkout/dist/shellcube-*.tar.gz -C "$top/unpacked" --strip-components=1
rm -rf "$top/checkout"

status=0
failed() {
  echo "Failed: $1, on $(basename "$prefix")" >&2
  status=1
}
for prefix in "$top/installed" "$top/unpacked"; do
  env -i PATH=/usr/bin:/bin scripts/demo.sh "$prefix/bin" "$prefix-demo" || failed "the demo"
  python -c 'import sys, urllib.request as web; web.urlopen(sys.stdin.read().split()[-1])' \
    < "$prefix-demo/explorer.log" || failed "the explorer's page"
  kill "$(cat "$prefix-demo/explorer.pid")" || failed "stopping the explorer"
  "$prefix/bin/shellcube" down --cluster "$prefix-demo/cluster" || failed "stopping the cluster"
  SHELLCUBE_BIN="$prefix/bin" pytest --quiet tests/cluster/test_tutorial.py || failed "the tutorial"
done
exit $status
