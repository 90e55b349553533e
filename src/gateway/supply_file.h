// Rows that a backend has supplied, in a file without a name, from which any slice's can be read.
#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "base/file.h"
#include "base/ids.h"
#include "proto/supply.pb.h"
#include "query/relation/supplied_rows.h"

namespace shellcube::gateway {

// Each chunk is sorted by its entities' hashes, so a slice of any depth is a stretch of each, and
// memory holds only an index, of under two bits for each row.
// Thread-safety: one thread until Finish, and then any.
class SupplyFile {
 public:
  struct Page {
    query::relation::SuppliedRows rows;
    pb::FetchSuppliedReply reply;
  };

  static Result<SupplyFile> Create(const std::filesystem::path& folder);

  // Fails rather than leave the disk less free space than the file has taken.
  Status Add(std::string_view chunk);
  // Returns the rows' name, which is the same for the same chunks and columns.
  std::string Finish(const pb::SupplyRequest::Finish& finish);

  // The slice's rows, in the same order every time, and few enough for one run. It gives
  // code::kCorrupt if the disk has changed them.
  [[nodiscard]] Result<Page> Read(SliceId slice, std::uint32_t cursor) const;
  [[nodiscard]] std::uint64_t bytes() const { return end_; }

 private:
  struct Block {
    std::uint64_t first_bucket = 0;
    std::uint64_t offset = 0;
    std::uint64_t checksum = 0;
  };

  explicit SupplyFile(Descriptor file) : file_(std::move(file)) {}
  Status Append(std::string_view bytes);
  Status ReadChunk(const std::vector<Block>& blocks, SliceId slice,
                   query::relation::SuppliedRows& rows) const;

  Descriptor file_;
  std::uint64_t end_ = 0;
  std::vector<std::vector<Block>> chunks_;  // Each has a last block that only marks its end.
  std::string digests_;
  google::protobuf::RepeatedPtrField<pb::SupplyRequest::Finish::Column> columns_;
};

}  // namespace shellcube::gateway
