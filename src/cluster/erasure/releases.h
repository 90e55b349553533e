// Named releases: epochs that can still be read after later loads. No I/O.
//
// Every fact carries its batch's number, so a release is only each table's last batch at that
// epoch, and the marks that it had by then. It reads the same runs as the present, in which the
// purge keeps the rows that it sees. See journal/releases.md.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/error.h"
#include "base/ids.h"
#include "proto/state.pb.h"

namespace shellcube::cluster {

// code::kNotFound names the releases that there are.
Result<const pb::Release*> FindRelease(const pb::State& state, std::string_view name);

// Gives `epoch` a name. False if it has that name already. An earlier epoch will do only if every
// one since has just added a batch.
Result<bool> NameRelease(pb::State& state, const std::string& name, Epoch epoch,
                         std::int64_t now_unix_s);

// A name can be given again after a drop, and in another cluster.
bool IsSameRelease(const pb::Release& a, const pb::Release& b);

// Also gives up the facts that only it had, and says whether there were any.
bool DropRelease(pb::State& state, std::string_view name);

// The last batch of the table that any release from before `epoch` has, or 0.
std::uint32_t LastBatchReleased(const pb::State& state, TableId id, Epoch epoch);

// The releases that have that batch of the table.
std::vector<std::string> ReleasesWith(const pb::State& state, TableId id, std::uint32_t batch);

// Fails if a release has facts that only a dropped column tells from the table's present ones.
Status CheckNoneNeedsDropped(const pb::State& state, const pb::Table& table);

// Records that the releases which read `table` lose facts at `epoch`.
void NoteLoss(pb::State& state, const pb::Table& table, Epoch epoch);
// The same for those that have it, even with no facts, as it loses its name or a column changes.
void NoteDrop(pb::State& state, const pb::Table& table, Epoch epoch);

// The state as a statement under the release reads it. It has the release's epoch and tables, each
// under the id and schema that it has now. It has the marks of that time, and one of the
// later batches.
// A frozen copy's shards keep their own keys.
Result<pb::State> AsReleased(const pb::State& state, std::string_view name);

// The release's last batch of the table, if it has just the present facts of those up to that one.
// Requires: the state has the release.
std::optional<std::uint32_t> LastOfPresentBatches(const pb::State& state, const pb::Table& table,
                                                  std::string_view name);

std::vector<pb::ReleaseReport> ReportReleases(const pb::State& state);

}  // namespace shellcube::cluster
