#include "cluster/rights/withdrawn_ids.h"

#include <algorithm>
#include <string>

#include "cluster/transfer/deltas.h"

namespace shellcube::cluster {
namespace {

constexpr std::size_t kWidestPadding = 32;
// Ids of ten digits are below it, and one hash in 500 million.
constexpr std::int64_t kLeastHash = std::int64_t{1} << 34;

}  // namespace

bool MayHaveHashes(const WithdrawalKeys& keys) {
  return std::ranges::any_of(
      keys, [](std::int64_t key) { return key >= kLeastHash || key <= -kLeastHash; });
}

bool IsListedAsText(const WithdrawalKeys& keys, std::int64_t id) {
  for (std::string text = std::to_string(id); text.size() <= kWidestPadding;
       text.insert(id < 0 ? 1 : 0, 1, '0')) {
    if (keys.contains(WithdrawalKey(text).value_or(0))) return true;
  }
  return false;
}

}  // namespace shellcube::cluster
