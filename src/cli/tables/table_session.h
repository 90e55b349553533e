// What the commands that change tables share.
#pragma once

#include <CLI/CLI.hpp>
#include <functional>
#include <string>

#include "cli/command.h"
#include "cli/quantities.h"
#include "load/session.h"
#include "load/source.h"

namespace shellcube::cli {

// Adds --timeout, and returns an action that connects to the cluster and calls `work`.
ClusterAction WithSession(CLI::App& app, std::function<Status(const load::Session&)> work);

void AddTableOption(CLI::App& app, std::string& table);

}  // namespace shellcube::cli
