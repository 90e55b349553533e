#include "cluster/commit/arrivals.h"

#include <format>
#include <sstream>

#include "cluster/commit/place.h"
#include "cluster/commit/records.h"

namespace shellcube::cluster {
namespace {

constexpr const char* kArrivalsPrefix = "cluster/arrivals/1/";
// Commands that begin so close together have no order but that of their places.
constexpr std::int64_t kAtOnceMs = 1000;

std::int64_t UnixMs(std::chrono::system_clock::time_point time) {
  return time.time_since_epoch() / std::chrono::milliseconds(1);
}

}  // namespace

Result<std::optional<Transaction::Guard>> NoteArrival(Catalog& catalog,
                                                      const ChangeOptions& options, Effect effect,
                                                      std::uint64_t root_revision) {
  const std::string key = kArrivalsPrefix + options.subject + "/";
  const Entry note = SC_TRY(catalog.Get(key)).value_or(Entry());
  std::int64_t adding = 0;
  std::int64_t overriding = 0;
  std::istringstream(note.value) >> adding >> overriding;

  const std::int64_t began = UnixMs(options.began);
  // One that is still to come is from a clock that is ahead.
  const std::int64_t now = UnixMs(std::chrono::system_clock::now());
  const auto is_later = [&](std::int64_t other) {
    return other > began + kAtOnceMs && other <= now;
  };
  const bool overrides = options.order == Order::kOverrides;
  if (effect != Effect::kNone && (is_later(overriding) || (overrides && is_later(adding))))
    return LostTurn(options);

  Transaction::Guard unchanged{.key = key, .revision = note.modified};
  std::int64_t& last = overrides ? overriding : adding;
  if (last >= began && last <= now) return unchanged;
  last = began;
  const Outcome put =
      SC_TRY(catalog.Apply({.guards = {unchanged, {.key = kRootKey, .revision = root_revision}},
                            .puts = {{key, std::format("{} {}", adding, overriding)}}}));
  if (!put.applied) return std::nullopt;
  unchanged.revision = put.revision;
  return unchanged;
}

}  // namespace shellcube::cluster
