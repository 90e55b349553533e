#include "query/scan/group/numbering.h"

#include <algorithm>
#include <array>
#include <bit>
#include <utility>

#include "fragment/fetch_queue.h"
#include "query/cuboid/screen.h"

namespace shellcube::query::scan {
namespace {

constexpr std::size_t kTranslatedAtOnce = 1024;

// A loop that only loads keeps the most misses in flight, so the missing entries come afterwards.
void TranslateSome(std::uint32_t* table, Indexes indexes, std::size_t count, std::uint32_t* out,
                   LearnEntry learn) {
  alignas(64) std::array<std::uint32_t, kTranslatedAtOnce + 64> room;  // NOLINT(*-member-init)
  const std::uint32_t* joined = indexes.low;
  if (indexes.high != nullptr || indexes.first != 0 || joined == out) {
    JoinIndexes(indexes, count, room.data());
    joined = room.data();
  }
  fragment::WhileFetching(count, [=](std::size_t i) {
    std::uint32_t entry = table[joined[i]];
    asm("" : "+r"(entry));  // Keeps the compiler from filling vectors a lane at a time.
    out[i] = entry;
  });
  std::array<Word, kTranslatedAtOnce / 64> missing;  // NOLINT(*-member-init)
  MarkNumbers(out, count, kUnnumbered, 1, missing.data());
  const std::size_t words = fragment::WordsFor(count);
  missing[words - 1] &= ~Word{0} >> (-count % 64);
  for (std::size_t word = 0; word < words; ++word) {
    for (Word bits = missing[word]; bits != 0; bits &= bits - 1) {
      const std::size_t i = (64 * word) + std::countr_zero(bits);
      if (table[joined[i]] == kUnnumbered) table[joined[i]] = learn(joined[i]);
      out[i] = table[joined[i]];
    }
  }
}

}  // namespace

void Translate(std::span<std::uint32_t> known, Indexes indexes, std::span<std::uint32_t> out,
               LearnEntry learn) {
  for (std::size_t done = 0; done < out.size();) {
    const auto quickly =
        LookUpInRegisters(known, indexes.From(done), out.size() - done, &out[done]);
    done += quickly.value_or(0);
    if (done >= out.size()) return;
    const std::size_t some = std::min(out.size() - done, quickly ? 64 : kTranslatedAtOnce);
    TranslateSome(known.data(), indexes.From(done), some, &out[done], learn);
    done += some;
  }
}

ValueNumbering::ValueNumbering(const pb::Screen::Key& key) : may_be_needless_(true) {
  for (int at = 0; at < key.listed_size(); ++at) {
    Number(key.has_null_at() && std::cmp_equal(key.null_at(), at) ? Value() : key.listed(at));
  }
  spare_ = key.spare();
}

std::uint32_t& ValueNumbering::SlotOf(Value value) {
  const auto index = static_cast<std::size_t>(value.value_or(-1) + 1);
  if (index >= small_.size()) small_.resize(std::bit_ceil(index) + 1, kUnnumbered);
  return small_[index];
}

std::uint32_t ValueNumbering::Add(Value value) {
  if (spare_ != 0) return values_.size() + SpareDigit(value, spare_);
  values_.push_back(value);
  return values_.size() - 1;
}

std::uint32_t ValueNumbering::NumberNew(Value value) {
  if (spare_ != 0) return Number(value);
  ++unindexed_;
  return Add(value);
}

void ValueNumbering::IndexAll() {
  for (; unindexed_ != 0; --unindexed_) {
    const auto number = static_cast<std::uint32_t>(values_.size() - unindexed_);
    const Value value = values_[number];
    if (value && static_cast<std::uint64_t>(*value) >= kWindowValues) {
      others_.Number(static_cast<std::uint64_t>(*value), [number] { return number; });
    } else {
      SlotOf(value) = number;
    }
  }
}

std::uint32_t ValueNumbering::Number(Value value) {
  if (unindexed_ != 0) IndexAll();
  if (value && static_cast<std::uint64_t>(*value) >= kWindowValues) {
    const auto code = static_cast<std::uint64_t>(*value);
    if (spare_ != 0) return others_.Find(code).value_or(Add(value));
    return others_.Number(code, [&] { return Add(value); });
  }
  std::uint32_t& number = SlotOf(value);
  if (number == kUnnumbered) number = Add(value);
  return number;
}

void ValueNumbering::NumberAll(const Column& values, std::uint32_t* out) {
  const std::size_t rows = values.size();
  if (rows == 0) return;
  IndexAll();
  std::uint64_t all_bits = 0;
  for (const std::int64_t value : values.values) all_bits |= static_cast<std::uint64_t>(value);
  if (all_bits >= kWindowValues) return NumberLarge(values, out);

  SlotOf(static_cast<std::int64_t>(all_bits));
  const std::int64_t* in = values.values.data();
  const std::uint8_t* nulls = values.nulls.data();
  for (std::size_t i = 0; i < rows; ++i) out[i] = static_cast<std::uint32_t>(in[i]) + 1 - nulls[i];
  Translate(small_, {out, rows},
            [this](std::uint32_t index) { return Number(index == 0 ? Value() : index - 1); });
}

void ValueNumbering::NumberLarge(const Column& values, std::uint32_t* out) {
  for (std::size_t i = 0, n = values.size(); i < n; ++i) {
    const std::size_t later = std::min(i + CodeTable::kLookAhead, n - 1);
    others_.Prefetch(static_cast<std::uint64_t>(values.values[later]));
    out[i] = Number(values[i]);
  }
}

}  // namespace shellcube::query::scan
