// A command has no place until it reaches the catalog, and may be held up before that. So the
// catalog also notes when the commands began that last changed each table or release. Those are
// their hosts' clocks, so this only ever refuses a command, and never puts one in order.
#pragma once

#include <cstdint>
#include <optional>

#include "cluster/commit/change.h"

namespace shellcube::cluster {

// code::kOvertaken if the command has an effect, and must not follow one that began later.
// Otherwise it is noted, and its commit must have the guard. Nothing, if the root or the note has
// changed. Requires: the options have a subject.
Result<std::optional<Transaction::Guard>> NoteArrival(Catalog& catalog,
                                                      const ChangeOptions& options, Effect effect,
                                                      std::uint64_t root_revision);

}  // namespace shellcube::cluster
