#include "load/commit/fingerprint.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>
#include <arrow/io/interfaces.h>

#include <algorithm>
#include <format>
#include <numeric>
#include <set>

#include "base/parallel.h"
#include "load/arrow_result.h"
#include "load/csv/text_stream.h"

namespace shellcube::load {
namespace {

// A file's digest is that of its blocks' digests, so that all cores can hash one file. The size is
// part of the stored format.
constexpr std::uint64_t kBlockBytes = 1 << 20;
constexpr std::size_t kPartBytes = 4;

template <class T>
std::string_view BytesOf(std::span<const T> items) {
  return {reinterpret_cast<const char*>(items.data()), items.size_bytes()};
}

Digest Sum(Digest a, Digest b) { return {.high = a.high + b.high, .low = a.low + b.low}; }

std::string_view BytesOf(const Digest& digest) { return BytesOf(std::span(&digest, 1)); }

Result<Digest> HashBlock(const std::filesystem::path& path, std::uint64_t block) {
  thread_local std::string buffer(kBlockBytes, '\0');
  const auto start = static_cast<std::int64_t>(block * kBlockBytes);
  const InputFile file = SC_TRY(OpenInput(path));
  const auto filled = SC_TRY(FromArrow(file->ReadAt(start, kBlockBytes, buffer.data()), path));
  return DigestOf(std::string_view(buffer).substr(0, filled));
}

// `packed` is that of its own bytes.
Result<Digest> HashUnpacked(const std::filesystem::path& path, Digest packed) {
  const InputFile file = SC_TRY(OpenInput(path));
  const auto content = SC_TRY(Unpacked(file, path));
  if (content == file) return packed;
  std::string buffer(kBlockBytes, '\0');
  std::vector<Digest> blocks;
  for (std::uint64_t filled = kBlockBytes; filled == kBlockBytes;) {
    filled = SC_TRY(FromArrow(content->Read(kBlockBytes, buffer.data()), path));
    blocks.push_back(DigestOf(std::string_view(buffer).substr(0, filled)));
  }
  return DigestOf(BytesOf(std::span<const Digest>(blocks)));
}

}  // namespace

Result<HashedFiles> HashedFiles::Hash(std::vector<std::filesystem::path> paths) {
  HashedFiles files;
  files.paths_ = std::move(paths);
  const std::size_t threads = ThreadsFor(files.paths_);
  files.stamps_ = SC_TRY(StampsOf(files.paths_));
  std::vector<std::size_t> first_blocks = {0};
  for (const Stamp& stamp : files.stamps_)
    first_blocks.push_back(first_blocks.back() + (stamp.bytes / kBlockBytes) + 1);
  std::vector<Digest> blocks(first_blocks.back());
  SC_TRY(ParallelFor(blocks.size(), threads, [&](std::size_t i) -> Status {
    const std::size_t file = std::ranges::upper_bound(first_blocks, i) - first_blocks.begin() - 1;
    blocks[i] = SC_TRY(HashBlock(files.paths_[file], i - first_blocks[file]));
    return {};
  }));
  for (std::size_t file = 0; file < files.paths_.size(); ++file) {
    const std::span<const Digest> own(&blocks[first_blocks[file]],
                                      first_blocks[file + 1] - first_blocks[file]);
    files.digest_ = Sum(files.digest_, files.digests_.emplace_back(DigestOf(BytesOf(own))));
  }
  files.unpacked_.resize(files.paths_.size());
  SC_TRY(ParallelFor(files.paths_.size(), threads, [&](std::size_t i) -> Status {
    files.unpacked_[i] = SC_TRY(HashUnpacked(files.paths_[i], files.digests_[i]));
    return {};
  }));
  return files;
}

std::uint64_t HashedFiles::bytes() const {
  return std::transform_reduce(stamps_.begin(), stamps_.end(), std::uint64_t{0}, std::plus(),
                               [](const Stamp& stamp) { return stamp.bytes; });
}

Status HashedFiles::CheckUnchanged() const { return CheckStamps(paths_, stamps_); }

std::string Fingerprint(std::span<const Digest> parts) {
  std::string fingerprint(BytesOf(std::accumulate(parts.begin(), parts.end(), Digest(), Sum)));
  if (parts.size() == 1) return fingerprint;
  for (const Digest& part : parts) fingerprint += BytesOf(part).substr(0, kPartBytes);
  return fingerprint;
}

Digest SumIn(std::string_view fingerprint) {
  Digest sum;
  fingerprint.copy(reinterpret_cast<char*>(&sum), sizeof sum);
  return sum;
}

bool FingerprintHas(std::string_view fingerprint, std::size_t part, std::size_t parts,
                    Digest digest) {
  if (parts == 1) return fingerprint.starts_with(BytesOf(digest));
  return fingerprint.size() == sizeof digest + (parts * kPartBytes) &&
         fingerprint.substr(sizeof digest + ((part - 1) * kPartBytes), kPartBytes) ==
             BytesOf(digest).substr(0, kPartBytes);
}

// Batches keep the digest, so these words can never change, and a default must add none.
std::uint32_t DigestOfOptions(const ReadOptions& options) {
  const DecimalMark mark = options.spelling.decimal_mark;
  const DateOrder order = options.spelling.date_order;
  std::set<std::string> words;
  if (!options.encoding.empty())
    words.insert("encoding=" + absl::AsciiStrToLower(options.encoding));
  if (options.delimiter) words.insert(std::format("delimiter={}", *options.delimiter));
  if (mark != DecimalMark::kUnknown) words.insert(mark == DecimalMark::kComma ? "comma" : "point");
  if (order != DateOrder::kUnknown) words.insert(order == DateOrder::kDayFirst ? "dmy" : "mdy");
  for (const std::string& null : options.nulls) words.insert("null=" + null);
  for (const std::string& label : options.labels) words.insert("label=" + label);
  if (options.missing_null) words.insert("missing-null");
  if (options.skip_unknown) words.insert("skip-unknown");
  if (options.trim) words.insert("trim");
  if (!options.may_have_totals) words.insert("no-totals");
  if (options.header_line > 0) words.insert(std::format("header={}", options.header_line));
  if (options.has_quotes) words.insert(std::format("quotes={}", *options.has_quotes));
  if (options.has_escapes) words.insert(std::format("escapes={}", *options.has_escapes));
  if (options.has_comments) words.insert(std::format("comments={}", *options.has_comments));
  return static_cast<std::uint32_t>(Checksum(absl::StrJoin(words, std::string(1, '\0'))));
}

}  // namespace shellcube::load
