// A table's dictionary: the number of each text label, and the distinct values of other levels.
//
// It is stored as deltas, one from each load that brought something new, and read through an
// image built from them. A number keeps its label for as long as any fact has it, and a
// dictionary may list what no fact has.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "base/error.h"
#include "base/ids.h"
#include "proto/dictionary.pb.h"
#include "schema/label_index.h"

namespace shellcube::schema {

inline constexpr std::uint32_t kMaxColumnId = 65535;
inline constexpr std::size_t kMaxLabelBytes = 4096;
inline constexpr std::size_t kMaxLevelValues = 1 << 24;
inline constexpr std::size_t kMaxDictionaryBytes = std::size_t{1} << 30;  // Of all labels together.

// The versioned, checksummed file.
std::string EncodeDelta(const pb::DictionaryDelta& delta);
Result<pb::DictionaryDelta> DecodeDelta(std::string_view file);

// One delta that stands for several. They must be consecutive, oldest first.
Result<pb::DictionaryDelta> JoinDeltas(std::span<const Bytes> files);

// One column of an image, valid while its Dictionary lives.
class ColumnDictionary {
 public:
  // Labels in a text column, or distinct values in another. NULL is not counted.
  [[nodiscard]] std::size_t size() const { return order_.size() + values_.size(); }

  // Of a text column. Requires: 0 <= number < size().
  [[nodiscard]] std::string_view Label(std::int64_t number) const {
    return labels_[static_cast<std::size_t>(number)];
  }
  // One hash look-up.
  [[nodiscard]] std::optional<std::int64_t> Find(std::string_view label) const;
  // order()[rank] is a number, and ranks()[number] is its label's place in bytewise order.
  [[nodiscard]] std::span<const std::uint32_t> order() const { return order_; }
  [[nodiscard]] std::span<const std::uint32_t> ranks() const { return ranks_; }
  // How many labels sort before `label`.
  [[nodiscard]] std::size_t LowerBound(std::string_view label) const;

  // Of a level that isn't text: ascending.
  [[nodiscard]] std::span<const std::int64_t> values() const { return values_; }

 private:
  friend class Dictionary;
  friend class ImageBuilder;

  LabelList labels_;
  std::span<const std::uint32_t> order_;
  std::span<const std::uint32_t> ranks_;
  std::span<const LabelSlot> slots_;
  std::span<const std::int64_t> values_;
};

// Thread-safety: immutable.
class Dictionary {
 public:
  Dictionary() = default;  // With no labels.

  // Reads only the directory, in microseconds. Requires: `image` is 8-byte aligned.
  static Result<Dictionary> Open(Bytes image);

  // Empty for a measure, an integer entity, or a column that has only been NULL.
  [[nodiscard]] const ColumnDictionary& column(ColumnId id) const;

 private:
  Bytes image_;
  std::vector<ColumnDictionary> columns_;  // By id.
};

// Writes the image of all of a table's delta files, oldest first, or of none, into the zeros that
// `make_room` gives. It allocates little more than the largest file takes. An image is meant for
// mmap on the machine that built it, and is not a stored format. Any `earlier` dictionary gives the
// same answers, and the table's last one saves sorting and hashing its labels again.
Status WriteImage(std::span<const Bytes> files, const Dictionary& earlier,
                  const std::function<Result<std::span<char>>(std::size_t bytes)>& make_room);

}  // namespace shellcube::schema
