#include "gateway/supply_file.h"

#include <fcntl.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <algorithm>
#include <format>
#include <numeric>
#include <ranges>

#include "base/packing.h"
#include "base/slice_hashes.h"
#include "fragment/run_builder.h"

namespace shellcube::gateway {
namespace {

using query::relation::kMostChunkValues;
using query::relation::SuppliedRows;

constexpr std::string_view kWhat = "the file of a joined table's rows";

// A page ends with the chunk that brings it to a chunk's size.
static_assert(2 * kMostChunkValues <= fragment::kMaxRunRows);

std::uint64_t HashOf(std::int64_t entity) { return Mix(static_cast<std::uint64_t>(entity)); }

// Rows are ordered by so many bits of their hash, which tell the finest slices apart. Counting them
// takes a tenth of the time of a full sort.
constexpr int kBucketBits = 14;

std::uint64_t BucketOf(std::uint64_t hash) { return hash >> (64 - kBucketBits); }

// Rows of one bucket keep their order.
std::vector<std::uint32_t> InOrderOfBucket(const SuppliedRows& rows) {
  std::vector<std::uint32_t> next(std::size_t{1} << kBucketBits);
  for (const std::int64_t entity : rows.entities) ++next[BucketOf(HashOf(entity))];
  std::exclusive_scan(next.begin(), next.end(), next.begin(), 0U);
  std::vector<std::uint32_t> order(rows.size());
  for (std::uint32_t row = 0; row < order.size(); ++row) {
    order[next[BucketOf(HashOf(rows.entities[row]))]++] = row;
  }
  return order;
}

}  // namespace

Result<SupplyFile> SupplyFile::Create(const std::filesystem::path& folder) {
  return SupplyFile(SC_TRY(Descriptor::Open(folder, O_TMPFILE | O_RDWR)));
}

Status SupplyFile::Add(std::string_view chunk) {
  const SuppliedRows rows = SC_TRY(query::relation::Unpack(chunk));
  const std::vector<std::uint32_t> order = InOrderOfBucket(rows);
  std::vector<Block> blocks;
  std::string bytes;
  for (const auto some : order | std::views::chunk(kPackedBlock)) {
    SuppliedRows block;
    block.Append(rows, some);
    const std::string packed = Pack(block);
    blocks.push_back({.first_bucket = BucketOf(HashOf(block.entities.front())),
                      .offset = end_ + bytes.size(),
                      .checksum = Checksum(packed)});
    bytes += packed;
  }
  SC_TRY(Append(bytes));
  blocks.push_back({.offset = end_});
  chunks_.push_back(std::move(blocks));
  digests_ += DigestOf(chunk).Hex();
  return {};
}

Status SupplyFile::Append(std::string_view bytes) {
  struct statvfs disk{};
  if (fstatvfs(file_.get(), &disk) != 0) return FailFromErrno("measure", kWhat);
  if (end_ + (2 * bytes.size()) > disk.f_bavail * disk.f_frsize) {
    return Fail(code::kDiskFull,
                std::format("a joined table's rows need over {} MiB, which is half of the free "
                            "space on the gateway's disk",
                            end_ >> 20),
                "Join fewer of its rows or columns, or free some space.");
  }
  while (!bytes.empty()) {
    const ssize_t written =
        pwrite(file_.get(), bytes.data(), bytes.size(), static_cast<off_t>(end_));
    if (written < 0) return FailFromErrno("write", kWhat);
    bytes.remove_prefix(written);
    end_ += written;
  }
  return {};
}

std::string SupplyFile::Finish(const pb::SupplyRequest::Finish& finish) {
  columns_ = finish.columns();
  std::string digests = std::move(digests_);
  for (const auto& column : columns_) digests += DigestOf(column.SerializeAsString()).Hex();
  return DigestOf(digests).Hex();
}

Result<SupplyFile::Page> SupplyFile::Read(SliceId slice, std::uint32_t cursor) const {
  Page page;
  while (cursor < chunks_.size() && page.rows.size() * (columns_.size() + 1) < kMostChunkValues) {
    SC_TRY(ReadChunk(chunks_[cursor++], slice, page.rows));
  }
  page.reply.set_cursor(cursor < chunks_.size() ? cursor : 0);
  for (const auto& [column, described] : std::views::zip(page.rows.columns, columns_)) {
    page.reply.add_is_double(described.is_double());
    if (described.values().empty()) continue;
    for (const auto& [value, is_null] : std::views::zip(column.values, column.nulls)) {
      if (is_null == 0) value = described.values().at(static_cast<int>(value));
    }
  }
  return page;
}

Status SupplyFile::ReadChunk(const std::vector<Block>& blocks, SliceId slice,
                             SuppliedRows& rows) const {
  const auto [first, last] = HashesOf(slice);
  const std::ranges::subrange real(blocks.begin(), blocks.end() - 1);
  auto begin = std::ranges::lower_bound(real, BucketOf(first), {}, &Block::first_bucket);
  if (begin != real.begin()) --begin;  // The slice may begin within it.
  const auto end = std::ranges::upper_bound(real, BucketOf(last), {}, &Block::first_bucket);
  if (begin >= end) return {};
  std::string bytes(end->offset - begin->offset, '\0');
  if (pread(file_.get(), bytes.data(), bytes.size(), static_cast<off_t>(begin->offset)) !=
      std::ssize(bytes)) {
    return FailFromErrno("read", kWhat);
  }
  std::vector<std::uint32_t> inside;
  for (auto at = begin; at != end; ++at) {
    const auto packed =
        std::string_view(bytes).substr(at->offset - begin->offset, at[1].offset - at->offset);
    if (Checksum(packed) != at->checksum) {
      return Fail(code::kCorrupt, std::format("{} is damaged", kWhat),
                  "Run the statement again, and check the gateway's disk.");
    }
    const SuppliedRows block = SC_TRY(query::relation::Unpack(packed));
    inside.clear();
    for (std::uint32_t row = 0; row < block.size(); ++row) {
      const std::uint64_t hash = HashOf(block.entities[row]);
      if (first <= hash && hash <= last) inside.push_back(row);
    }
    rows.Append(block, inside);
  }
  return {};
}

}  // namespace shellcube::gateway
