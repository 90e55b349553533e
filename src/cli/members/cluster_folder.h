// Writing a cluster folder's configuration and credentials.
#pragma once

#include <filesystem>
#include <functional>

#include "base/error.h"
#include "base/file.h"
#include "cluster/runtime/config.h"

namespace shellcube::cli {

// Writes the credentials and then the configuration, so an interrupted call can be repeated.
Status WriteClusterFolder(const cluster::Config& config);

// Keeps other commands from writing cluster.toml until the descriptor is closed.
Result<Descriptor> LockFolder(const std::filesystem::path& folder);

// Reads cluster.toml again into `config`, edits it and saves it, with the folder locked.
Status EditConfig(cluster::Config& config, const std::function<Status(cluster::Config&)>& edit);

// Issues every certificate in `folder` anew, for the hosts that the configuration now has.
Status RenewCertificates(const cluster::Config& config, const std::filesystem::path& folder);

// The same, with a new password for the administrator.
Status MakeCredentials(const cluster::Config& config, const std::filesystem::path& folder);

}  // namespace shellcube::cli
