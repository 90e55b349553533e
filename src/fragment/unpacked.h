// A run's columns as a scan reads them: arrays of unsigned numbers of 1, 2, 4 or 8 bytes.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <string_view>
#include <vector>

#include "fragment/bits.h"
#include "fragment/codebook.h"

namespace shellcube::fragment {

// A block is so many rows of a fragment, from its first on. Only its last may have fewer.
inline constexpr std::size_t kBlockRows = 4096;
// An entity's number in its slice is its tile's times this, plus its place in the tile.
inline constexpr std::size_t kTileEntities = 256;

// Its rows go by tile, and then by the first dimension of `fragment_by`, which is normally the
// date.
struct Fragment {
  std::uint32_t first_row = 0;  // In the run. All other rows here count from the fragment's first.
  std::uint32_t rows = 0;
  // Where each tile's rows end. Later tiles of the slice have none. With no entity, it has one.
  std::span<const std::uint32_t> tile_ends;
};

class StoredColumn;

// One column of one fragment. If the cache lacks it, a block at a time is copied from the file,
// verified and unpacked, into a buffer of the reader's own. So keep one for each column and
// fragment, and go through the blocks in order.
//
// An array starts on a cache line. It has elements for whole words of 64 rows, of which those past
// the last row mean nothing but are as valid as any. 64 more bytes may be touched, but not used.
// Thread-safety: one owner.
class BlockReader {
 public:
  BlockReader() = default;

  // All of the fragment's rows, if they are in memory, or else null.
  [[nodiscard]] const void* whole() const { return whole_.get(); }

  // The block's array. Only the words of 64 rows that have a bit in `words` are sure to be there.
  // It stays until another block is read. Damage throws Work::Stopped with code::kCorrupt, so call
  // this inside Attempt. It may also throw as a WorkVector does.
  [[nodiscard]] const void* Read(std::size_t block, Word words = ~Word{0}) {
    return whole_ ? whole_.get() + (block * kBlockRows * width_) : Unpack(block, words);
  }

 private:
  friend struct ColumnView;
  friend class StoredColumn;

  const void* Unpack(std::size_t block, Word words);

  std::shared_ptr<const char> whole_;
  std::size_t width_ = 0;
  const StoredColumn* column_ = nullptr;
  std::size_t fragment_ = 0;
  std::shared_ptr<char> buffer_;
  std::size_t block_ = ~0UZ;  // The one in the buffer,
  Word words_ = 0;            // and its words that are.
};

// Neither a view nor its readers may outlive the run, nor a reader its view.
struct ColumnView {
  std::size_t width = 1;  // In bytes. It may differ from run to run.
  std::shared_ptr<const StoredColumn> stored;
  // Each fragment's array if that was in memory when the view was made. Null if none was.
  std::shared_ptr<const char* const> arrays;

  [[nodiscard]] bool IsUnpacked(std::size_t fragment) const {
    return arrays && arrays.get()[fragment] != nullptr;
  }
  // It counts as a use for the cache, and may fill that. It throws as BlockReader::Read does.
  [[nodiscard]] BlockReader Open(std::size_t fragment) const;

  // For one fragment of rows that were computed.
  static ColumnView OfBytes(std::span<const std::uint8_t> bytes);
};

// One level of a dimension. Its elements are codes.
struct LevelView : ColumnView {
  int dimension = 0;  // Its place in the run.
  int depth = 0;      // Its place in the dimension.
  // Each entity has one member in this run, so the elements are by entity number rather than by
  // row: Open(0), whose whole() is never null, has all the tiles that the run has. Those of
  // entities with no row in the run mean nothing.
  bool is_by_entity = false;
  // Null if the level has too many labels for one. The codes are then this run's own, and only then
  // can the width be 4.
  const LevelCodebook* codebook = nullptr;
  // They cover this run's codes. The codebook grows as other runs' levels are first viewed.
  Labels labels;
  // The code of each member in the run, in the order of their paths. A label that has several
  // parents comes several times.
  std::span<const std::uint32_t> members;
  // For each fragment, where the members that it may have begin and end.
  std::span<const std::uint32_t> zones;

  [[nodiscard]] std::span<const std::uint32_t> MembersIn(std::size_t fragment) const {
    return members.first(zones[(2 * fragment) + 1]).subspan(zones[2 * fragment]);
  }
};

// An element x stands for base + step * x, which may wrap on the way, and grows with x. But with a
// width of 8, x is signed and is the value itself.
struct MeasureView : ColumnView {
  std::int64_t base = 0;
  std::int64_t step = 1;
  bool has_nulls = false;
  std::int64_t null = 0;  // The element that is then NULL. It is 0 unless the width is 8.
  double divisor = 0;  // If not 0, a value is a double's multiple of this rather than its encoding.
  // Of the values, before any division. `low` is above `high` if all rows are NULL.
  std::int64_t low = 0;
  std::int64_t high = 0;

  // For one fragment of rows that were computed.
  static MeasureView Of(const Column& values);
};

}  // namespace shellcube::fragment
