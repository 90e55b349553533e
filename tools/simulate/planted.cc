#include "simulate/planted.h"

#include "cluster/commit/arrivals.h"
#include "cluster/commit/commit_rules.h"
#include "cluster/commit/place.h"
#include "cluster/snapshots.h"

// The linker sends other files' calls of cluster::name to Planted##name, so the product has no
// switch for a bug. CMakeLists.txt finds each symbol here, and `nm` gives a new one.
#define SC_WRAP(name, symbol)                               \
  decltype(cluster::name) Real##name asm("__real_" symbol); \
  decltype(cluster::name) Planted##name asm("__wrap_" symbol)

namespace shellcube::simulate {

std::map<std::string, Bug> BugsByName() {
  return {{"commits-again", Bug::kCommitsAgain},
          {"overtakes", Bug::kOvertakes},
          {"ignores-pins", Bug::kIgnoresPins}};
}

SC_WRAP(HasCommandsOf, "_ZN9shellcube7cluster13HasCommandsOfERKNS_2pb5StateES4_");
bool PlantedHasCommandsOf(const pb::State& later, const pb::State& state) {
  // A change of rights asks this after every commit, and so would fail with no fault at all.
  const bool is_of_rights = state.access().serial() == state.version();
  return (planted != Bug::kCommitsAgain || is_of_rights) && RealHasCommandsOf(later, state);
}

SC_WRAP(CheckNotOvertaken,
        "_ZN9shellcube7cluster17CheckNotOvertakenERKNS_2pb5StateERKNS0_13ChangeOptionsE");
Status PlantedCheckNotOvertaken(const pb::State& state, const cluster::ChangeOptions& options) {
  return planted == Bug::kOvertakes ? Status() : RealCheckNotOvertaken(state, options);
}

SC_WRAP(NoteArrival,
        "_ZN9shellcube7cluster11NoteArrivalERNS0_7CatalogERKNS0_13ChangeOptionsENS0_6EffectEm");
Result<std::optional<std::vector<cluster::Transaction::Guard>>> PlantedNoteArrival(
    cluster::Catalog& catalog, const cluster::ChangeOptions& options, cluster::Effect effect,
    std::uint64_t root_revision) {
  if (planted == Bug::kOvertakes) effect = cluster::Effect::kNone;  // That is never refused.
  return RealNoteArrival(catalog, options, effect, root_revision);
}

SC_WRAP(ReadPins, "_ZN9shellcube7cluster8ReadPinsERNS0_7CatalogESt6vectorINS0_5EntryESaIS4_EE");
Result<std::vector<pb::PinRecord>> PlantedReadPins(cluster::Catalog& catalog,
                                                   std::vector<cluster::Entry> earlier) {
  if (planted == Bug::kIgnoresPins) return {};
  return RealReadPins(catalog, std::move(earlier));
}

}  // namespace shellcube::simulate
