#include "schema/dictionary.h"

#include <algorithm>

#include "schema/dictionary_image.h"

namespace shellcube::schema {
namespace {

using image::Entry;
using image::Header;
using image::Section;

template <class T>
Result<std::span<const T>> Read(std::string_view image, Section section) {
  if (section.offset % 8 != 0 || section.offset > image.size() ||
      section.count > (image.size() - section.offset) / sizeof(T)) {
    return Fail(code::kCorrupt, "a dictionary image is cut short");
  }
  return std::span(reinterpret_cast<const T*>(image.data() + section.offset), section.count);
}

}  // namespace

std::optional<std::int64_t> ColumnDictionary::Find(std::string_view label) const {
  return FindLabel(labels_, slots_, label, HashLabel(label));
}

std::size_t ColumnDictionary::LowerBound(std::string_view label) const {
  const auto label_of = [&](std::uint32_t number) { return Label(number); };
  return std::ranges::lower_bound(order_, label, {}, label_of) - order_.begin();
}

Result<Dictionary> Dictionary::Open(Bytes image) {
  const std::string_view bytes = image.view;
  const Header header = SC_TRY(Read<Header>(bytes, {.count = 1})).front();
  if (header.magic != Header().magic) {
    return Fail(code::kCorrupt, "a dictionary image has an unknown format or version");
  }
  Dictionary dictionary;
  dictionary.image_ = std::move(image);
  const auto entries =
      SC_TRY(Read<Entry>(bytes, {.offset = sizeof header, .count = header.columns}));
  for (const Entry& entry : entries) {
    if (entry.id > kMaxColumnId) return Fail(code::kCorrupt, "a dictionary image is damaged");
    dictionary.columns_.resize(std::max(dictionary.columns_.size(), entry.id + 1));
    ColumnDictionary& column = dictionary.columns_[entry.id];
    column.labels_.text = SC_TRY(Read<char>(bytes, entry.text)).data();
    column.labels_.offsets = SC_TRY(Read<std::uint32_t>(bytes, entry.offsets));
    column.order_ = SC_TRY(Read<std::uint32_t>(bytes, entry.order));
    column.ranks_ = SC_TRY(Read<std::uint32_t>(bytes, entry.ranks));
    column.slots_ = SC_TRY(Read<LabelSlot>(bytes, entry.slots));
    column.values_ = SC_TRY(Read<std::int64_t>(bytes, entry.values));
  }
  return dictionary;
}

const ColumnDictionary& Dictionary::column(ColumnId id) const {
  static const ColumnDictionary kEmpty;
  const std::size_t at = std::to_underlying(id);
  return at < columns_.size() ? columns_[at] : kEmpty;
}

}  // namespace shellcube::schema
