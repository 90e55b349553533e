// Finds copies of the files that releases up to 0.4.0 loaded. Those listed a compressed file by its
// packed bytes alone, so only the facts can show that it has come again, unpacked or packed anew.
#pragma once

#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <map>
#include <mutex>

#include "fragment/facts.h"
#include "load/load.h"
#include "load/source.h"

namespace shellcube::load {

// Whether the table holds such a batch, whose facts the request could double.
bool HasOldBatches(const pb::Table& table, const LoadRequest& request);

// Keeps a few rows of the CSV files as they are read, to look them up in those batches.
class OldBatchCheck {
 public:
  // Requires: `request` outlives this.
  OldBatchCheck(TableId table, const LoadRequest& request) : table_(table), request_(request) {}

  // Picks the files to sample. Without this call, the others do nothing.
  void Choose(const Sources& sources);

  // `file` is a position in the sources. Thread-safety: any number of threads at once.
  void Sample(std::size_t file, const fragment::Facts& facts);

  // code::kDuplicate if the table has most of one file's sample. `rows` is the number that all the
  // files have. Requires: no Sample is running.
  [[nodiscard]] Status Judge(const Session& session, std::uint64_t rows) const;

 private:
  struct File {
    std::filesystem::path path;
    std::once_flag once;
    fragment::Facts sample;
  };

  TableId table_;
  const LoadRequest& request_;
  std::map<std::size_t, File> files_;  // Those that are sampled, by position.
};

}  // namespace shellcube::load
