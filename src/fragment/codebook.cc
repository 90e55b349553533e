#include "fragment/codebook.h"

#include <algorithm>
#include <atomic>
#include <bit>

#include "base/memory_account.h"
#include "base/work.h"

namespace shellcube::fragment {
namespace {

// Codebooks can't be evicted. So once they have this fraction of the memory, only small ones grow.
constexpr std::uint64_t kMemoryShare = 16;
constexpr std::size_t kSmallCodes = 1 << 12;
constexpr std::size_t kAhead = 12;

constinit std::atomic<std::size_t> all_bytes = 0;

std::size_t HomeOf(std::int64_t label, std::size_t slots) {
  return (static_cast<std::uint64_t>(label) * 0x9e3779b97f4a7c15) >> (std::countl_zero(slots) + 1);
}

}  // namespace

std::size_t LevelCodebook::Table::SlotOf(std::int64_t label) const {
  std::size_t slot = HomeOf(label, slots.size());
  while (slots[slot] != 0 && labels[slots[slot]] != label) slot = (slot + 1) & (slots.size() - 1);
  return slot;
}

// Those who hold the old labels go on reading them, and nobody reads past the size that they got.
void LevelCodebook::Table::Reserve(std::size_t codes) {
  if (codes <= room) return;
  room = std::max<std::size_t>(codes, std::min<std::size_t>(room + (room / 2), kMostCodes));
  auto larger = MakeWorkArray<std::int64_t>(room);
  larger[0] = 0;
  if (labels) std::copy_n(labels.get(), size, larger.get());
  labels = std::move(larger);
  slots.assign(std::bit_ceil(room + (room / 2) + 1), 0);
  for (std::uint32_t code = 1; code < size; ++code) slots[SlotOf(labels[code])] = code;
}

void LevelCodebook::Table::Add(const Column& some, std::span<std::uint32_t> codes) {
  for (std::size_t i = 0; i < some.size(); ++i) {
    if (some.nulls[i] != 0 || codes[i] != 0) continue;
    std::uint32_t& code = slots[SlotOf(some.values[i])];
    if (code == 0) labels[code = size++] = some.values[i];
    codes[i] = code;
  }
}

CodebookId LevelCodebook::NewId() {
  static constinit std::atomic<std::uint64_t> last = 0;
  return CodebookId{++last};
}

LevelCodebook::~LevelCodebook() { all_bytes -= table_.bytes(); }

Labels LevelCodebook::labels() const {
  const std::scoped_lock lock(mutex_);
  return {.values = table_.labels, .size = table_.size};
}

std::optional<std::uint32_t> LevelCodebook::Find(std::int64_t label) const {
  const std::scoped_lock lock(mutex_);
  const std::uint32_t code = table_.slots.empty() ? 0 : table_.slots[table_.SlotOf(label)];
  return code == 0 ? std::nullopt : std::optional(code);
}

bool LevelCodebook::Add(const Column& labels, std::span<std::uint32_t> codes) {
  const Work::Outside shared;
  const std::scoped_lock lock(mutex_);
  std::ranges::fill(codes, 0);
  Column lacking;
  for (std::size_t i = 0; i < labels.size(); ++i) {
    if (labels.nulls[i] != 0) continue;
    if (const auto& slots = table_.slots; !slots.empty()) {
      const std::int64_t later = labels.values[std::min(i + kAhead, labels.size() - 1)];
      __builtin_prefetch(&slots[HomeOf(later, slots.size())]);
      codes[i] = slots[table_.SlotOf(labels.values[i])];
    }
    if (codes[i] == 0) lacking.push_back(labels.values[i]);
  }
  if (lacking.size() == 0 && table_.labels) return true;
  // A label comes once for each of its parents.
  WorkVector<std::uint32_t> unused(lacking.size());
  const std::size_t size = table_.size + Own(lacking, unused).size - 1;
  constexpr std::size_t kBytesACode = 20;
  if (size > kMostCodes || (size > std::max<std::size_t>(table_.room, kSmallCodes) &&
                            all_bytes + (kBytesACode * size) > memory::Limit() / kMemoryShare)) {
    return false;
  }
  const std::size_t before = table_.bytes();
  table_.Reserve(size);
  all_bytes += table_.bytes() - before;
  table_.Add(labels, codes);
  return true;
}

Labels LevelCodebook::Own(const Column& labels, std::span<std::uint32_t> codes) {
  Table table;
  table.Reserve(labels.size() + 1);
  std::ranges::fill(codes, 0);
  table.Add(labels, codes);
  return {.values = table.labels, .size = table.size};
}

std::shared_ptr<Codebook> Codebook::OfProcess() {
  static const auto codebook = std::make_shared<Codebook>();
  return codebook;
}

LevelCodebook& Codebook::Of(ColumnId level) {
  const Work::Outside shared;
  const std::scoped_lock lock(mutex_);
  return levels_[level];
}

}  // namespace shellcube::fragment
