// The catalog: a small, linearizable key-value store, kept by etcd.
#pragma once

#include <chrono>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/error.h"

namespace shellcube::cluster {

enum class LeaseId : std::int64_t { kNone = 0 };

struct Entry {
  std::string key;
  std::string value;
  std::uint64_t created = 0;  // Revisions.
  std::uint64_t modified = 0;
  LeaseId lease = LeaseId::kNone;
  std::uint64_t writes = 0;  // Since it was created.
};

// At most 128 operations and 1.5 MiB. Writes and reads happen only if every guard holds.
struct Transaction {
  struct Guard {
    enum Field : std::uint8_t { kCreated, kModified };
    std::string key;
    Field field = kModified;
    std::uint64_t revision = 0;  // 0 means that the key is absent.
  };
  struct Put {
    std::string key;
    std::string value;
    LeaseId lease = LeaseId::kNone;  // The key goes when its lease ends.
  };
  std::vector<Guard> guards;
  std::vector<Put> puts;
  std::vector<std::string> deleted_prefixes;
  std::vector<std::string> deleted_keys;
  std::vector<std::string> read_prefixes;  // Read after the writes.
  // An answer takes at most 4 MiB. These narrow each read to the keys after one, and to so many.
  std::string read_after;
  std::uint32_t read_limit = 0;  // 0 means all.
};

struct Outcome {
  bool applied = false;
  std::uint64_t revision = 0;
  // Changes with every election, and so whenever a majority restarts. Another etcd has others.
  std::uint64_t term = 0;
  std::vector<std::vector<Entry>> reads;  // For each prefix, in key order.
};

// Every call blocks, and tries other members for some seconds before code::kUnavailable. A write
// may thus be sent twice: it may have happened although it failed, or although `applied` is false.
// Keys under "cluster/" belong to this folder. Thread-safety: any thread but a network thread.
class Catalog {
 public:
  virtual ~Catalog() = default;

  virtual Result<Outcome> Apply(const Transaction& transaction) = 0;
  virtual Result<LeaseId> Grant(std::chrono::seconds lifetime) = 0;
  virtual Result<bool> Renew(LeaseId lease) = 0;  // False if it has ended.
  virtual Status Revoke(LeaseId lease) = 0;

  Result<std::optional<Entry>> Get(const std::string& key);
  Result<std::vector<Entry>> List(const std::string& prefix);
  Status Put(std::string key, std::string value, LeaseId lease = LeaseId::kNone);
};

}  // namespace shellcube::cluster
