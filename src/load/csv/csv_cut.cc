#include "load/csv/csv_cut.h"

#include <array>
#include <bit>
#include <cstdint>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "load/csv/csv_cut.cc"
#include <hwy/foreach_target.h>

#include "fragment/mask-inl.h"

HWY_BEFORE_NAMESPACE();
namespace shellcube::load::HWY_NAMESPACE {
namespace hn = hwy::HWY_NAMESPACE;
namespace masks = fragment::HWY_NAMESPACE;

// A bit for each of 64 bytes.
HWY_INLINE std::uint64_t Where(const char* block, char wanted) {
  const masks::Lanes<std::uint8_t> d;
  std::uint64_t bits = 0;
  for (std::size_t at = 0; at < 64; at += hn::Lanes(d)) {
    const auto bytes = hn::LoadU(d, reinterpret_cast<const std::uint8_t*>(block) + at);
    bits |= masks::WordFromMask(d, hn::Eq(bytes, hn::Set(d, wanted))) << at;
  }
  return bits;
}

// The marks of one block after another. A byte is inside quotes if an odd number of them come
// before it, as long as each quote that opens follows a separator or the quote that it doubles.
class Marks {
 public:
  HWY_INLINE void Read(std::string_view text, std::size_t at, CsvSyntax syntax) {
    const char* block = &text[at];
    std::uint64_t in_text = ~std::uint64_t{0};
    if (text.size() - at < 64) {
      in_text >>= 64 - text.copy(tail_.data(), 64, at);
      block = tail_.data();
    }
    const std::uint64_t quotes = syntax.has_quotes ? Where(block, '"') & in_text : 0;
    std::uint64_t inside = quotes;
    for (int shift = 1; shift < 64; shift *= 2) inside ^= inside << shift;
    inside ^= was_inside_;
    const std::uint64_t closing = quotes & ~inside;
    const std::uint64_t outside = in_text & ~inside;
    breaks = (Where(block, '\n') | Where(block, '\r')) & outside;
    separators = breaks | (Where(block, syntax.delimiter) & outside);

    const std::uint64_t after_separators = (separators << 1) | ended_in_separator_;
    const std::uint64_t after_closing = (closing << 1) | ended_in_closing_;
    field_ends = separators & ~after_separators;
    stray_quotes = quotes & inside & ~(after_separators | after_closing);
    stray_text = after_closing & ~(separators | quotes);
    was_inside_ = -(inside >> 63);
    ended_in_separator_ = separators >> 63;
    ended_in_closing_ = closing >> 63;
  }

  std::uint64_t breaks = 0;
  std::uint64_t separators = 0;
  std::uint64_t field_ends = 0;  // Of fields that aren't empty.
  std::uint64_t stray_quotes = 0;
  std::uint64_t stray_text = 0;  // Just after a closing quote.

 private:
  std::uint64_t was_inside_ = 0;  // All ones or all zeros.
  std::uint64_t ended_in_separator_ = 1;
  std::uint64_t ended_in_closing_ = 0;
  std::array<char, 64> tail_{};
};

std::optional<std::size_t> ScanRows(std::string_view text, CsvSyntax syntax) {
  std::size_t end = 0;
  Marks marks;
  for (std::size_t at = 0; at < text.size(); at += 64) {
    marks.Read(text, at, syntax);
    if (marks.stray_quotes != 0) return std::nullopt;
    if (marks.breaks != 0) end = at + std::bit_width(marks.breaks);
  }
  return end;
}

// The bits below the lowest that is set, or all of them.
HWY_INLINE std::uint64_t BelowLowest(std::uint64_t bits) { return ~bits & (bits - 1); }

void ScanFields(std::string_view text, CsvSyntax syntax, std::size_t width, FieldList& list) {
  // Fields are written this many at a time, whether or not the block has them, to spare a branch.
  constexpr std::size_t kStep = 10;
  list.fields.resize(std::max(list.fields.size(), (text.size() / 2) + kStep + 2));
  list.fields[0] = {.end = ~0U, .separator = ~0U};
  list.rows.clear();
  list.bytes = 0;
  FieldList::Field* const fields = list.fields.data();
  std::uint32_t listed = 1;
  std::uint32_t separators = 0;
  std::uint32_t row_start = 0;  // Its first separator.
  Marks marks;
  for (std::uint32_t at = 0; at < text.size(); at += 64) {
    marks.Read(text, at, syntax);
    if ((marks.stray_quotes | marks.stray_text) != 0) return;
    const auto number_of = [&](std::uint64_t bits) -> std::uint32_t {
      return separators + hwy::PopCount(marks.separators & BelowLowest(bits));
    };
    std::uint64_t ends = marks.field_ends;
    for (FieldList::Field* out = fields + listed; ends != 0; out += kStep) {
      HWY_UNROLL(10)
      for (std::size_t i = 0; i < kStep; ++i, ends &= ends - 1) {
        out[i] = {.end = at + std::countr_zero(ends), .separator = number_of(ends)};
      }
    }
    for (std::uint64_t breaks = marks.breaks; breaks != 0; breaks &= breaks - 1) {
      const std::uint32_t end = at + std::countr_zero(breaks);
      const std::uint32_t next_start = number_of(breaks) + 1;
      if (next_start - row_start == width) {
        const std::uint32_t ended = hwy::PopCount(marks.field_ends & (breaks ^ (breaks - 1)));
        list.rows.push_back({.first_separator = row_start, .fields_end = listed + ended});
      } else if (end != list.bytes) {
        return;
      }
      row_start = next_start;
      list.bytes = end + 1;
    }
    listed += hwy::PopCount(marks.field_ends);
    separators += hwy::PopCount(marks.separators);
  }
}

}  // namespace shellcube::load::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace shellcube::load {
HWY_EXPORT(ScanRows);
HWY_EXPORT(ScanFields);

std::optional<std::size_t> EndOfWholeRows(std::string_view text, CsvSyntax syntax) {
  return HWY_DYNAMIC_DISPATCH(ScanRows)(text, syntax);
}

std::optional<std::size_t> FindTextAfterQuote(std::string_view text, CsvSyntax syntax) {
  if (!syntax.has_quotes) return std::nullopt;
  const auto separates = [&](char c) { return c == syntax.delimiter || c == '\n' || c == '\r'; };
  for (std::size_t at = text.find('"'); at < text.size(); at = text.find('"', at)) {
    if (at > 0 && !separates(text[at - 1])) {
      ++at;
      continue;
    }
    while (at < text.size() && text[at] == '"') {
      at = std::min(text.find('"', at + 1), text.size()) + 1;
    }
    while (at < text.size() && text[at] == ' ' && syntax.delimiter != ' ') ++at;
    if (at < text.size() && !separates(text[at])) return at;
  }
  return std::nullopt;
}

void ListFields(std::string_view text, CsvSyntax syntax, std::size_t width, FieldList& list) {
  HWY_DYNAMIC_DISPATCH(ScanFields)(text, syntax, width, list);
}

}  // namespace shellcube::load
#endif
