// Removes facts for good. Each call commits one epoch, or none if its work was already done, so it
// may be repeated after a failure.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <span>
#include <string>
#include <vector>

#include "cluster/erasure/marking.h"
#include "cluster/rights/shared_ids.h"
#include "cluster/transfer/deltas.h"
#include "load/erasure/withdrawn_lists.h"
#include "load/session.h"

namespace shellcube::load {

struct Erased {
  Epoch epoch{};
  std::uint64_t rows = 0;
  std::uint64_t entities = 0;        // Newly withdrawn.
  std::vector<std::string> keepers;  // The releases that still have some of the retracted facts.
  bool has_cubes = true;             // Otherwise queries do without them until the purge.
  bool is_repeat = false;
};

using cluster::IsSameEntity;

// The id as the list of the withdrawn has it: see WithdrawalKey.
Result<std::int64_t> KeyOf(const pb::ColumnSchema& entity, std::string_view id);

// It reaches every release. It also bars the entities from later batches, whether or not they have
// facts yet.
// Requires: the table has an entity.
Result<Erased> Withdraw(const Session& session, TableId table, const Leavers& leavers);

// The same, for those who are chosen once the table is locked, from that change's state.
using KeyChoice = std::function<Result<Leavers>(const pb::State&, std::uint64_t change)>;
Result<Erased> WithdrawChosen(const Session& session, TableId table, const KeyChoice& choose);

// What a retraction takes: a batch, or else the facts that pass a condition. See condition.h.
struct Retractee {
  std::string batch;
  std::string condition;
};

// Releases keep the facts, and a batch's name stays taken.
Result<Erased> Retract(const Session& session, TableId table, const Retractee& what);
// What that would do now. It changes nothing.
Result<Erased> RehearseRetraction(const Session& session, TableId table, const Retractee& what);

// Fails unless the table still holds that batch.
Result<std::uint32_t> NumberToReplace(const pb::Table& table, const std::string& batch);

// Only a table that is never committed needs no stamp. Requires: it has that batch.
void NoteRetracted(pb::Table& table, std::uint32_t batch, Epoch epoch, std::uint64_t stamp = 0);

// Withdraws from a table of a state that is not committed yet, and will be at `epoch`.
// Says whether anything had to go. Requires: its files are stored.
Result<bool> EraseInAdvance(cluster::Files& files, std::uint64_t change, Epoch epoch,
                            const Leavers& due, TableId table, pb::State& state);

// Those who are withdrawn from other tables about the same people, dropped ones too,
// but not from this one.
Result<Leavers> WithdrawnElsewhere(const Session& session, TableId table);

// `withdrawn` is the table's list, joined. Those who left before its creation are left out, since
// the tables that they left record them.
pb::ErasureRecord RecordOf(const pb::Table& table, const pb::DictionaryDelta& withdrawn);

}  // namespace shellcube::load
