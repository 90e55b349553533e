// Which member of which etcd cluster a data folder belongs to.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>

namespace shellcube::cli {

struct EtcdIdentity {
  std::uint64_t member = 0;
  std::uint64_t cluster = 0;
};

// From the head of its write-ahead log. Nothing, if no file of that can be read.
std::optional<EtcdIdentity> ReadEtcdIdentity(const std::filesystem::path& log_folder);

}  // namespace shellcube::cli
