// A table's dictionary: the number of each text label, and the distinct values of other levels.
//
// It is stored as deltas, one from each load that brought something new, and read through an
// image built from them. A number keeps its label for as long as any fact has it, and a
// dictionary may list what no fact has.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <ranges>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "base/error.h"
#include "base/ids.h"
#include "proto/dictionary.pb.h"
#include "schema/dictionary_image.h"
#include "schema/sealed_image.h"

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

// One column of an image, valid while its Dictionary lives. Whatever reads the image may meet
// damage: see SealedImage::OnDamage.
class ColumnDictionary {
  template <class T>
  [[nodiscard]] auto ArrayOf(const image::Section& section) const {
    return std::views::iota(0U, static_cast<std::uint32_t>(section.count)) |
           std::views::transform([this, &section](std::size_t at) { return At<T>(section, at); });
  }

 public:
  // How many numbers a text column has given out, to labels that are gone too. Otherwise 0.
  [[nodiscard]] std::size_t size() const { return entry_.ranks.count; }

  // Of a text column. Requires: 0 <= number < size().
  [[nodiscard]] std::string Label(std::int64_t number) const;
  // The labels of `count` numbers from `first`, at a fraction of the cost of reading each. They
  // point into `text`. Requires: first + count <= size().
  [[nodiscard]] std::vector<std::string_view> Labels(std::size_t first, std::size_t count,
                                                     std::string& text) const;
  // One hash look-up.
  [[nodiscard]] std::optional<std::int64_t> Find(std::string_view label) const;
  // order()[rank] is a number, and ranks()[number] is its label's place in bytewise order. A label
  // that is gone has no place, and a rank that means nothing.
  [[nodiscard]] auto order() const { return ArrayOf<std::uint32_t>(entry_.order); }
  [[nodiscard]] auto ranks() const { return ArrayOf<std::uint32_t>(entry_.ranks); }
  // How many labels sort before `label`.
  [[nodiscard]] std::size_t LowerBound(std::string_view label) const;

  // Those that facts may have, ascending, and without NULL. In a text column they are numbers.
  [[nodiscard]] auto values() const {
    const auto count =
        static_cast<std::uint32_t>(std::max(entry_.values.count, entry_.order.count));
    return std::views::iota(0U, count) |
           std::views::transform([this](std::size_t place) { return ValueAt(place); });
  }

 private:
  friend class Dictionary;
  friend class ImageBuilder;

  template <class T>
  [[nodiscard]] T At(const image::Section& section, std::size_t index) const {
    image_->Require(index < section.count);
    return image_->Read<T>(section.offset + (index * sizeof(T)));
  }
  [[nodiscard]] std::int64_t ValueAt(std::size_t place) const;

  const SealedImage* image_ = nullptr;  // Null only if the column is empty.
  image::Entry entry_;
};

// Thread-safety: immutable.
class Dictionary {
 public:
  Dictionary() = default;  // With no labels.

  // Reads only the directory, in microseconds. `on_damage` is for later reads.
  // Requires: `image` is 8-byte aligned.
  static Result<Dictionary> Open(Bytes image, SealedImage::OnDamage on_damage = {});

  // Empty for a measure, an integer entity, or a column that has only been NULL.
  [[nodiscard]] const ColumnDictionary& column(ColumnId id) const;

 private:
  std::shared_ptr<const SealedImage> image_;
  std::vector<ColumnDictionary> columns_;  // By id.
};

// Writes the image of all of a table's delta files, oldest first, or of none, into the zeros that
// `make_room` gives. It allocates a few times what the largest file takes. The files, that room and
// `earlier` may be mapped, since it checks the image once that is sealed. An image is meant for
// mmap on the machine that built it, and is not a stored format. Any `earlier` dictionary gives the
// same answers, and the table's last one saves sorting and hashing its labels again.
Status WriteImage(std::span<const Bytes> files, const Dictionary& earlier,
                  const std::function<Result<std::span<char>>(std::size_t bytes)>& make_room);

}  // namespace shellcube::schema
