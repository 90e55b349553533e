#include "cluster/commit/pulse.h"

#include <tuple>

#include "cluster/waiting.h"

namespace shellcube::cluster {

Result<std::unique_ptr<Pulse>> Pulse::Start(Catalog& catalog, LeaseId change,
                                            std::chrono::seconds lifetime) {
  const auto beat = [&catalog, change, lifetime]() -> Status {
    return catalog.Put(KeyUnder(kPulsesPrefix, change), "", SC_TRY(catalog.Grant(lifetime)));
  };
  SC_TRY(beat());
  auto pulse = std::make_unique<Pulse>();
  pulse->beater_ = std::jthread([beat, lifetime](const std::stop_token& stop) {
    while (Sleep(stop, std::chrono::milliseconds(lifetime) / 5)) std::ignore = beat();
  });
  return pulse;
}

void EndPulseless(Catalog& catalog, std::span<const OpenChange> changes) {
  for (const OpenChange& change : changes) {
    if (!change.record.has_pulse()) continue;
    const auto pulse = catalog.Get(KeyUnder(kPulsesPrefix, change.lease));
    if (pulse && !*pulse) std::ignore = catalog.Revoke(change.lease);
  }
}

}  // namespace shellcube::cluster
