// Knows a batch by the bytes of its files, whatever their names and order, and by its options.
#pragma once

#include <filesystem>
#include <span>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/error.h"
#include "load/input/input.h"
#include "load/source.h"

namespace shellcube::load {

// Files as they were when hashed.
class HashedFiles {
 public:
  static Result<HashedFiles> Hash(std::vector<std::filesystem::path> paths);

  // The sum of the files' digests, so that the parts of a batch add up to the whole.
  [[nodiscard]] Digest digest() const { return digest_; }
  [[nodiscard]] const std::vector<Digest>& digests() const { return digests_; }
  // The digests that they would have if they were not compressed.
  [[nodiscard]] const std::vector<Digest>& unpacked() const { return unpacked_; }
  [[nodiscard]] std::uint64_t bytes() const;
  [[nodiscard]] const std::vector<std::filesystem::path>& paths() const { return paths_; }

  // Fails if a file has been written to since.
  [[nodiscard]] Status CheckUnchanged() const;

 private:
  std::vector<std::filesystem::path> paths_;
  std::vector<Stamp> stamps_;
  std::vector<Digest> digests_;
  std::vector<Digest> unpacked_;
  Digest digest_;
};

// A pb::Batch's fingerprint: the 16-byte sum of the parts' digests and, if there are several
// parts, 4 bytes of each, by which a part that is run again alone is recognised.
std::string Fingerprint(std::span<const Digest> parts);

Digest SumIn(std::string_view fingerprint);

// `part` counts from 1.
bool FingerprintHas(std::string_view fingerprint, std::size_t part, std::size_t parts,
                    Digest digest);

// For a pb::Batch's read_options. The order in which they were given doesn't count.
std::uint32_t DigestOfOptions(const ReadOptions& options);

}  // namespace shellcube::load
