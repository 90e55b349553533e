#include "schema/dictionary.h"

#include <algorithm>
#include <array>

#include "base/work.h"
#include "schema/label_index.h"

namespace shellcube::schema {

using image::Entry;
using image::Header;

std::string ColumnDictionary::Label(std::int64_t number) const {
  image_->Require(number >= 0 && std::cmp_less(number, size()));
  const auto [begin, end] = image_->Read<std::array<std::uint32_t, 2>>(
      entry_.offsets.offset + (number * sizeof(std::uint32_t)));
  image_->Require(begin <= end && end <= entry_.text.count);
  std::string label(end - begin, '\0');
  image_->Read(entry_.text.offset + begin, label);
  return label;
}

std::vector<std::string_view> ColumnDictionary::Labels(std::size_t first, std::size_t count,
                                                       std::string& text) const {
  image_->Require(first + count <= size());
  std::vector<std::uint32_t> offsets(count + 1);
  image_->Read(entry_.offsets.offset + (first * sizeof(std::uint32_t)),
               {reinterpret_cast<char*>(offsets.data()), std::span(offsets).size_bytes()});
  image_->Require(std::ranges::is_sorted(offsets) && offsets.back() <= entry_.text.count);
  text.resize(offsets.back() - offsets.front());
  image_->Read(entry_.text.offset + offsets.front(), text);
  std::vector<std::string_view> labels(count);
  for (std::size_t i = 0; i < count; ++i) {
    labels[i] = {text.data() + (offsets[i] - offsets.front()), offsets[i + 1] - offsets[i]};
  }
  return labels;
}

std::optional<std::int64_t> ColumnDictionary::Find(std::string_view label) const {
  const auto label_at = [this](std::uint32_t number) { return Label(number); };
  return FindLabel(label_at, ArrayOf<LabelSlot>(entry_.slots), label, HashLabel(label));
}

std::size_t ColumnDictionary::LowerBound(std::string_view label) const {
  const auto numbers = order();
  const auto is_before = [&](std::uint32_t number) { return Label(number) < label; };
  return std::ranges::partition_point(numbers, is_before) - numbers.begin();
}

std::int64_t ColumnDictionary::ValueAt(std::size_t place) const {
  const bool is_listed = entry_.values.count != 0;
  return is_listed ? At<std::int64_t>(entry_.values, place) : static_cast<std::int64_t>(place);
}

Result<Dictionary> Dictionary::Open(Bytes image, SealedImage::OnDamage on_damage) {
  Dictionary dictionary;
  dictionary.image_ = std::make_shared<const SealedImage>(image, std::move(on_damage));
  const SealedImage sealed(std::move(image), {});
  return Attempt([&]() -> Result<Dictionary> {
    const auto header = sealed.Read<Header>(0);
    sealed.Require(header.magic == Header().magic);
    for (std::size_t i = 0; i < header.columns; ++i) {
      const auto entry = sealed.Read<Entry>(sizeof header + (i * sizeof(Entry)));
      sealed.Require(entry.id <= kMaxColumnId);
      dictionary.columns_.resize(std::max(dictionary.columns_.size(), entry.id + 1));
      dictionary.columns_[entry.id].image_ = dictionary.image_.get();
      dictionary.columns_[entry.id].entry_ = entry;
    }
    return std::move(dictionary);
  });
}

const ColumnDictionary& Dictionary::column(ColumnId id) const {
  static const ColumnDictionary kEmpty;
  const std::size_t at = std::to_underlying(id);
  return at < columns_.size() ? columns_[at] : kEmpty;
}

}  // namespace shellcube::schema
