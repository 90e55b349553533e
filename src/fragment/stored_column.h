// One column of a run file: where its blocks are, and what their numbers stand for.
#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <functional>
#include <span>
#include <string_view>
#include <vector>

#include "base/error.h"
#include "fragment/kept_fragments.h"
#include "fragment/plane_match.h"
#include "fragment/run_file.h"
#include "fragment/unpacked.h"

namespace shellcube::fragment {

// Of the elements up to this.
constexpr std::size_t WidthFor(std::uint64_t highest) {
  return std::bit_ceil((static_cast<std::size_t>(std::bit_width(highest | 1)) + 7) / 8);
}

// It mustn't outlive what it is given. Thread-safety: any thread, once it is made.
class StoredColumn {
 public:
  // The elements are the stored numbers, plus `base` if they have 8 bytes.
  static Result<StoredColumn> Plain(const RunFile& file, std::span<const Fragment> fragments,
                                    const pb::RunStream& stream, unsigned bits,
                                    std::uint64_t common = 0, std::uint64_t base = 0);
  // `elements` has one for each prefix of the level's length. With none, the elements are the
  // prefixes, in 4 bytes.
  static Result<StoredColumn> OfLevel(const RunFile& file, std::span<const Fragment> fragments,
                                      const pb::RunDimension& dimension, int depth,
                                      std::span<const std::uint32_t> elements);

  // Of 8 bytes, which `derive` writes for the whole words of a fragment's block.
  using Derive = std::function<Status(std::size_t, std::size_t, std::span<std::int64_t>)>;
  static StoredColumn Derived(std::span<const Fragment> fragments, Derive derive);

  // Without it nothing is kept.
  void KeepIn(KeptFragments& kept) { kept_ = &kept; }
  // Counts so many uses of a fragment.
  void Credit(std::size_t fragment, double uses) const;

  [[nodiscard]] std::size_t width() const { return width_; }

  // Of a stored number.
  [[nodiscard]] unsigned bits() const { return bits_; }
  // A level's element for each stored number, as an array of a BlockReader.
  [[nodiscard]] const void* elements() const { return table_.get(); }

  // Counts a use of a fragment that Match could serve. Returns whether the cache would now keep it.
  [[nodiscard]] bool IsWorthKeepingForMatches(std::size_t fragment) const;
  // Says that its blocks are about to be read.
  void Announce(std::size_t fragment) const;

  // These three throw as BlockReader::Read does, and read the file whatever is kept.
  [[nodiscard]] BlockReader Open(std::size_t fragment) const;
  // As MatchBlock.
  void Match(std::size_t fragment, std::size_t block, const NumberSet& set, Word* out) const;
  // Every row's element, from the first fragment to the last.
  template <class T>
  void ReadAll(T* out) const;

  // Checks every block, on the file itself.
  [[nodiscard]] Status Verify() const;
  void ListMissing(std::size_t fragment, std::vector<std::string_view>& ranges) const;

 private:
  friend class BlockReader;

  struct Stream {
    const char* data = nullptr;
    const std::uint32_t* ends = nullptr;
    std::uint64_t salt = 0;
    unsigned bits = 0;  // At most.

    [[nodiscard]] std::string_view Of(std::size_t fragment) const {
      return {data + (fragment == 0 ? 0 : ends[fragment - 1]), data + ends[fragment]};
    }
  };

  struct CheckedBlock;

  Status AddStream(const RunFile& file, const pb::RunStream& stream, unsigned bits);
  [[nodiscard]] std::size_t BlocksOf(std::size_t fragment) const;
  // With its checksum. It is empty if the stream's list of blocks is wrong.
  [[nodiscard]] std::string_view Find(const Stream& stream, std::size_t fragment,
                                      std::size_t block) const;
  [[nodiscard]] Error DamageAt(const Stream& stream, std::size_t fragment) const;
  // Returns the bytes of `out` that the block has.
  std::size_t CopyChecked(const Stream& stream, std::size_t fragment, std::size_t block,
                          std::span<std::uint8_t> out) const;
  [[nodiscard]] std::size_t StoredBytes(std::size_t fragment) const;
  PackedBlock Load(std::size_t fragment, std::size_t block, CheckedBlock& checked) const;
  Word Unpack(std::size_t fragment, std::size_t block, Word words, void* out) const;
  [[nodiscard]] std::shared_ptr<const char> UnpackWhole(std::size_t fragment,
                                                        std::shared_ptr<char> array) const;

  const char* file_ = nullptr;
  std::span<const Fragment> fragments_;
  absl::InlinedVector<Stream, 4> streams_;  // The highest bits first.
  KeptFragments* kept_ = nullptr;
  std::size_t width_ = 1;
  bool is_by_entity_ = false;
  std::uint64_t common_ = 0;
  std::uint64_t base_ = 0;
  unsigned bits_ = 0;
  std::shared_ptr<char> table_;  // As a PackedBlock's, and then its `table_bytes`.
  std::size_t table_bytes_at_ = 0;
  Derive derive_;
};

}  // namespace shellcube::fragment
