#!/bin/sh
# Makes $ENVIRONMENT match environment.yml. It is quick when there is nothing to do.
set -eu

stamp="$ENVIRONMENT/shellcube.stamp"
wanted=$(cksum < environment.yml)

# A conda environment has its own path written into its files, so one that has moved is useless.
if [ -f "$stamp" ] && [ "$(head -n 1 "$stamp")" != "$(cd "$ENVIRONMENT" && pwd -P)" ]; then
  echo "The checkout has moved, so its environment and build folders are made again."
  rm -rf "$ENVIRONMENT" build build-*
fi
[ -f "$stamp" ] && [ "$(tail -n 1 "$stamp")" = "$wanted" ] && exit 0

# These are often shell functions, whose set-up leaves the program's path in a variable.
for candidate in micromamba "${MAMBA_EXE:-}" mamba conda "${CONDA_EXE:-}"; do
  manager=$(command -v "$candidate") && break
done
if [ -z "$manager" ]; then
  echo "error: no micromamba, mamba or conda is on the PATH. Install one of them." >&2
  exit 1
fi

export CONDA_ALWAYS_YES=true MAMBA_ALWAYS_YES=true
if [ -f "$stamp" ]; then
  action=install
else
  action=create
  rm -rf "$ENVIRONMENT"
fi
echo "Installing the compiler and libraries into $ENVIRONMENT"
# Given the file itself, some versions of conda take its `nodefaults` for a channel.
sed -n '/^dependencies:/,$s/^ *- \([^ ]*\).*/\1/p' environment.yml |
  xargs "$manager" "$action" --quiet --prefix "$ENVIRONMENT" --override-channels --channel conda-forge
printf '%s\n%s\n' "$(cd "$ENVIRONMENT" && pwd -P)" "$wanted" > "$stamp"
