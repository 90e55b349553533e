#include "fragment/kept_masks.h"

namespace shellcube::fragment {
namespace {

constexpr auto kRelaxed = std::memory_order_relaxed;

// Making a mask takes as long as one use. A condition that comes only twice gains nothing by one.
constexpr std::size_t kUsesBeforeMask = 2;
constexpr double kLineNs = 3;
constexpr double kFirstLineNs = 500;

}  // namespace

std::shared_ptr<const KeptMask> MaskSlot::Find(std::string_view condition, std::uint64_t hash) {
  if (hash_.load(kRelaxed) == hash) {
    std::shared_ptr<const KeptMask> kept = slot_.Get();
    return kept && kept->condition == condition ? kept : nullptr;
  }
  if (!slot_.is_full()) {
    hash_.store(hash, kRelaxed);
    words_.store(0, kRelaxed);
  }
  return nullptr;
}

void MaskSlot::Note(std::uint64_t hash, std::size_t words, double bytes_a_row) {
  if (hash_.load(kRelaxed) != hash) return;
  if (!slot_.is_full()) words_.store(words_.load(kRelaxed) + words, kRelaxed);
  slot_.Credit(cache::Worth(kFirstLineNs + (kLineNs * bytes_a_row * static_cast<double>(words))));
}

std::shared_ptr<const KeptMask> MaskSlot::MakeIfDue(std::uint64_t hash, std::size_t words,
                                                    absl::FunctionRef<KeptMask()> make) {
  const std::size_t bytes = sizeof(KeptMask) + (sizeof(Word) * words);
  if (hash_.load(kRelaxed) != hash || words_.load(kRelaxed) < kUsesBeforeMask * words ||
      slot_.is_full() || !slot_.MakeRoom(bytes)) {
    return nullptr;
  }
  words_.store(0, kRelaxed);
  const KeptMask made = make();
  const Work::Outside shared;
  const auto kept = std::make_shared<const KeptMask>(made);
  slot_.Put(kept, bytes + kept->condition.size());
  return kept;
}

}  // namespace shellcube::fragment
